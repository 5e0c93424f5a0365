# One read error on a spill disk lost a value

**Found by:** An independent tester, from the code.

**How it showed.** A single failed read of a spill file made the worker give the value up, though it may have been the only copy.

**Cause.** An error counted as damage.

**Fix.** The read is tried three times (`runtime/worker/spill.py`). An error that lasts still loses the copy, loudly.

**Test.** `test_one_read_error_loses_nothing`.

**Cost.** 21 ms for each value that really cannot be read.
