# N89: an accessor that the script imported is missing in tasks (open)

**Found by:** An independent tester.

**How it showed.** `preprocess=` with `parallel=True` raised that a `Dataset` has no attribute `cf`.

**Cause.** Executors import only the modules that a function names.

**Fix.** Open, and not tried for lack of time. xarray's settings could carry each accessor's module, to be imported on first use.

**Test.** `tests/bugs/analyst/accessor_is_missing_in_preprocess.py`, expected to fail.

**Cost.** None.
