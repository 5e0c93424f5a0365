# H39: a slot idled after a value was made again

**Found by:** A soak beyond the seeds that CI runs.

**How it showed.** In the simulator (seed -8544), a worker had a free slot for the length of a long task, and was given nothing.

**Cause.** When a lost value was made again, it was counted off for readers that had been assigned ahead with the old one. They then seemed ready, and to fill a slot, while they still waited for another input.

**Fix.** A second run counts only for readers that were assigned after it (`safety/counting.py`).

**Test.** `test_seeds_that_once_failed` in `tests/sim/test_old_seeds.py`.

**Cost.** None that we know of.
