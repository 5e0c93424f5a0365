# J28: `submit` returned for a detached job that was never saved

**Found by:** An independent tester.

**How it showed.** A graph over the memory budget, or one whose upload met a full disk and a restart, got a job id. The script exited 0, and in the morning there was no such job.

**Cause.** The wait for its confirmation ended at any failure, but raised only those that were already exceptions.

**Fix.** A detached job that fails before it has been saved and started raises that error from `submit`.

**Test.** `tests/bugs/operating/submit_confirms_a_detached_job_that_was_never_saved.py`, in three ways.

**Cost.** None that we know of.
