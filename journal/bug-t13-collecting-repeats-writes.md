# T13: collecting a finished job wrote its files again

**Found by:** An independent tester.

**How it showed.** Its result had been lost, and the repeat replaced a correction that was saved after the job had ended.

**Cause.** Only a client that saw a graph end removed its fence.

**Fix.** The scheduler marks as [late](turns.md) every run that it assigns after a graph has finished. Such a run compares, and changes nothing.

**Test.** In `tests/faults/test_turns.py`: `test_a_job_that_ended_unwatched_writes_no_more`.

**Cost.** A flag in two messages.
