# V404: a module that is loaded by path is taken for its namesake

**Found by** an independent tester.

**How it showed.** Each scenario's `config`, from `spec_from_file_location`, had the last one's values.

**Cause.** Cloudpickle sends a module by name if that name is in `sys.modules`, whatever is there.

**Fix.** An analyst's module that its name does not find goes by value, and its functions get the copy's globals (`values/stray_modules.py`).

**Cost.** Such a module is sent whole with each call, and cannot be if it holds a lock.

**Test.** The script of V404, and `test_a_module_that_was_loaded_from_a_path_is_one_with_its_functions`.
