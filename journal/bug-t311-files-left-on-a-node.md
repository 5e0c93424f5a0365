# T311: a file that a task leaves on its machine looks missing

**Found by:** An independent tester, with a head node and two workers that each had their own `/tmp` and `/local`.

**How it showed.** Six tasks each wrote `/tmp/part-N`. A later task's `glob` found three, and the script's found none. `to_zarr`, `to_netcdf`, `to_textfiles` and `to_npy_stack` raise there, and a task's own `TemporaryDirectory` works.

**Cause.** Nothing says whether a file that outlasts its task is a result or a leftover.

**Fix.** None. Refusing every such file would refuse caches, and each program that does not clean up after itself.

**Test.** `test_nor_is_what_an_earlier_task_left_on_its_machine`, in `tests/faults/test_unreachable_files.py`, is expected to fail.
