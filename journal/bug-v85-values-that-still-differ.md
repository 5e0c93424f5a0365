# V85: some of a module's values still differ silently (open)

**Found by:** An independent tester.

**How it showed.** After an edit of `h.py` with no reload, `h.K = 7` did not reach tasks. Nor did `h.CLIM = xr.load_dataset("b.nc")`, for a large file. A module that was imported before Tidegraph, and before a `chdir`, chose its functions by the later folder's file. So did one that went by a value which the script had assigned in another module. A list made from a set took the script's order, while a database built from it kept the executor's. A scratch file named from a module's `uuid4()` was shared by all executors, since nothing in its name told it from a run's identifier. Those two are new with the matching.

**Cause.** These are what [the design](modules-as-the-script-has-them.md) cannot compare.

**Fix.** Open. Matching an edited module would give new code the old code's constants, and the script's assignments cannot be told from those. Comparing file-backed objects would refuse right programs, since each process loads as much as it needs.

**Test.** `tests/client/test_module_values.py` has the first, expected to fail.

**Cost.** None.
