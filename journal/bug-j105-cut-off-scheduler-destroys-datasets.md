# J105: cutting off the scheduler destroys datasets

**Found by:** An independent tester, with `tests/outside`.

**How it showed.** The scheduler's machine was cut off for a little over a lease. No process ended, yet every published dataset with unseeded values was lost for good, and graphs with finished `at_most_once` tasks failed. Killing the scheduler for as long loses nothing.

**Cause.** `membership.tick` counts every worker's silence, even when the scheduler hears from none of them. It gives them all up, and each drops what it holds as it rejoins. J5 had this cause, and its fix saved only detached results. With `--checkpoint-dir`, what has been checkpointed survives.

**Fix.** In part. While every worker is silent, they are on several machines, and they hold irreplaceable data, leases stand still. They go on once a worker speaks or joins, with 12 s left for the others.

**Still open** where all workers are on one machine, or the cut comes just after a restart. There, an ordinary death or a cold start looks the same, and would always cost a further lease. The right fix is probably for a worker to keep such values and offer them as it joins again. That has not been tried.

**Cost.** If all machines really have gone, they are given up only 12 s after a new worker joins.

**Test.** `tests/bugs/core/cut_off_scheduler_destroys_a_dataset.py`. `tests/sim/test_cut_off_scheduler.py` has the open case as an expected failure.
