# N518: error with a cause loses its type

**Found by:** An independent tester.

**How it showed.** `except RasterioIOError` misses a task's error for a missing raster, so the script dies. So for any error whose cause cannot be pickled.

**Cause.** `failures.encode_failure` sends the whole chain as one pickle.

**Fix.** A failure's causes go apart, as a value's do. One that cannot be pickled or loaded arrives as an `UnsentCause`, which can be printed.

**Cost.** None.

**Script.** `tests/bugs/found_in_0_4/clients/error_with_a_cause_is_not_caught_by_its_type.py`.
