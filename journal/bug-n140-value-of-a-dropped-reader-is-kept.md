# N140: a value that nothing reads is kept

**Found by:** The long soak, at seed 24334. It has not been shown on real processes.

**How it showed.** A persisted graph held a value that nothing needed, and would have until it was freed.

**Cause.** The task was run again after a rollback, and its only reader was lost for good meanwhile. Only values that still had a fingerprint were looked at for that.

**Fix.** In a graph that has lost any, every finished task is.

**Test.** `tests/sim/test_old_seeds.py`.
