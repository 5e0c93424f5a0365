# N89: an accessor that the script imported is missing in tasks

**Found by:** An independent tester.

**How it showed.** `preprocess=` with `parallel=True` raised that a `Dataset` has no attribute `cf`.

**Cause.** Executors import only the modules that a function names.

**Fix.** xarray's and pandas' settings carry the accessors that others have registered, the script's own among them (`recipes/accessors.py`). An executor loads one when a task first uses it. Importing them all at once would cost seconds for a plotting library that no task needs.

**Test.** `tests/bugs/analyst/accessor_is_missing_in_preprocess.py`, and `accessor` in `tests/client/test_module_values.py`.

**Cost.** Each submission looks through six classes, and pickles what it finds.
