# J105: cutting off the scheduler destroys datasets

**Found by:** An independent tester, with `tests/outside`.

**How it showed.** The scheduler's machine was cut off for a little over a lease. No process ended, yet every published dataset with unseeded values was lost for good, and graphs with finished `at_most_once` tasks failed. Killing the scheduler for as long loses nothing.

**Cause.** `membership.tick` counts every worker's silence, even when the scheduler hears from none of them. It gives them all up, and each drops what it holds as it rejoins. J5 had this cause, and its fix saved only detached results. With `--checkpoint-dir`, what has been checkpointed survives.

**Fix.** A worker that was given up now [brings such values back](taking-values-back.md). The first fix let leases stand still while every machine was silent. It missed one machine, a cut after a restart, J109 and J110, and is deleted.

**Test.** `tests/bugs/core/cut_off_scheduler_destroys_a_dataset.py`. `tests/sim/test_cut_off_scheduler.py` has longer cuts and other layouts.
