# J83: the Slurm launcher drains away a failed job's work

**Found by:** An independent tester.

**How it showed.** The last worker was drained while it held a failed detached job's `at_most_once` results, so its retry was refused.

**Cause.** `deploy/demand.py` left failed graphs out.

**Fix.** It counts them, and asks `keeping.holds_irreplaceable`, as for [J88](bug-j88-slurm-leaves-one-copy.md).

**Test.** `tests/bugs/operating/slurm_throws_away_a_failed_jobs_work.py`.

**Cost.** Batch jobs stay until such a job is retried, cancelled or expires.
