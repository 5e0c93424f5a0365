# N120: joblib fails in a restart

**Found by:** An independent tester.

**How it showed.** A `Parallel` of short calls raised `SchedulerUnavailable` in one of three restarts that took about 6 s, and lost its finished results. It always does if a batch falls due then.

**Cause.** Later batches are submitted from callbacks as new calls, which are refusable, though they are part of work under way.

**Fix.** Batches after a `Parallel`'s first ones, and what they scatter, wait for the scheduler like calls that have waited for their inputs.

**Test.** `tests/bugs/client/joblib_fails_in_a_restart.py`.

**Cost.** None.
