# N518: error with a cause loses its type

**Found by:** An independent tester.

**How it showed.** `except RasterioIOError` misses a task's error for a missing raster, so the script dies. So for any error whose cause cannot be pickled.

**Cause.** `failures.encode_failure` sends the whole chain as one pickle.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/error_with_a_cause_is_not_caught_by_its_type.py`, run by hand.
