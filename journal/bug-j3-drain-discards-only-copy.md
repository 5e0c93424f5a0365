# J3: a drain threw away the only reachable copy

**Found by:** An independent tester.

**How it showed.** One holder was paused and the other was drained. The drain ended at once, and the result went with the lease.

**Cause.** Any confirmed copy on a worker that was not leaving counted, silent or not.

**Fix.** `keeping.may_leave` decides. A draining worker keeps a value until one that answers and stays has confirmed a copy. A pinned value waits for two if a second can be had, since a worker stops seconds before it is called silent. If the draining worker's copy was a backup, it becomes the main one, and is copied from. The simulator now objects to a release that leaves only silent holders.

**Test.** In `tests/sim/test_keeping.py`: `test_a_drain_does_not_count_on_a_worker_that_has_stopped`. The script is in `tests/bugs/`.

**Cost.** A drain copies pinned values once more, and may use its whole grace if the others are silent.
