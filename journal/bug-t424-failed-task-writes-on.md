# T424: a failed task goes on writing over a later graph's data

**Found by** an independent tester.

**How it showed.** A task that covered 200 chunks had one request refused. Its other writes outlasted the lease, and landed on the next append.

**Cause.** That of [T423](bug-t423-failed-save-writes-on.md), in an executor. The leftover coroutines were judged by whichever graph the executor had by then.

**Fix.** The same. It holds for a task's own use of Zarr too, so a task that catches the error and writes again is not overwritten by its first try.

**Cost.** A task's error is reported once its requests under way have ended.

**Test.** `test_so_does_a_failed_task` in `tests/faults/test_ended_writes.py`.
