# J22: the Slurm fleet gave back the second copy

**Found by:** An independent tester.

**How it showed.** It shrank to one worker while finished detached results were kept, and one death lost them.

**Cause.** Demand counted only bytes.

**Fix.** Results are now on disk (J5). While some are not, two jobs are kept.

**Test.** `test_results_that_are_not_on_disk_keep_a_second_job`, in `tests/deploy/test_slurm_planning.py`.

**Cost.** None that we know of.
