# H40: a task stayed in a queue beside idle workers

**Found by:** A soak beyond the seeds that CI runs.

**How it showed.** In the simulator (seed 13254), a task waited behind a long one while other workers idled.

**Cause.** A worker that is asked to share gives back the later part of its queue. That was a task which needed this worker's memory, and so returned to it each time.

**Fix.** A worker that has such a task is asked for its whole queue (`policy/balance.py`).

**Test.** `test_seeds_that_once_failed` in `tests/sim/test_old_seeds.py`.

**Cost.** None that we know of.
