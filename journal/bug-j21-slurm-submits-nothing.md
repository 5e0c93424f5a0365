# J21: nothing was submitted after Slurm came back

**Found by:** An independent tester.

**How it showed.** After five failed polls no job was submitted for minutes, so a draining job had no successor, and persisted data was lost.

**Cause.** Failed listings fed the pause that is meant for jobs that do not start.

**Fix.** The first listing that succeeds ends that pause.

**Test.** `test_jobs_are_submitted_as_soon_as_slurm_answers_again`, in `tests/deploy/test_slurm_planning.py`.

**Cost.** None that we know of.
