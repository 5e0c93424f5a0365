# J529: late storage fails a saved job

**Found by:** An independent tester.

**How it showed.** After the whole site was stopped, a start before the checkpoint folder is back fails a detached `at_most_once` job for good, though the workers had saved its value there.

**Cause.** A pack that a worker wrote unasked is unknown to the state, so its value is only *missing*. `reinstating._is_overdue` ignores `storage_away`, and `storage.give_up` keeps the job for a retry only if the pack is known. The same start fails, with no retry, a detached job that reads persisted data which was saved that way.

**Fix.** While the storage is away, a missing value from before that start is never overdue. It waits for the next restart, as one with a known pack does. That holds only for persisted data and jobs with an `at_most_once` task. A first form held every graph, and H35's script showed a detached job stuck behind storage that had been emptied.

**Cost.** If its workers were killed instead, its readers wait for that restart too, though it might have come out the same again.

**Script.** `tests/bugs/found_in_0_4/operator/late_storage_fails_a_job_that_a_drain_saved.py`, run by hand.
