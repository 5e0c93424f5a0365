# The Slurm fleet kept a job for results that were on disk

**Found by:** An independent tester, as a lead from reading the code.

**How it showed.** A finished detached job counted as demand for as long as it was kept, which is a day.

**Cause.** Demand counted all bytes that workers hold.

**Fix.** It leaves out those of jobs that are saved.

**Test.** `test_results_that_are_not_on_disk_keep_a_second_job`.

**Cost.** Those results are then collected from disk.
