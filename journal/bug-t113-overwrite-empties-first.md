# T113: an overwrite empties a store that tasks then cannot write

**Found by** an independent tester. `to_zarr(mode="w")` left 400 values as NaN, with `compute=False` on a cluster that had no workers, or where workers had different `--data`.

**Cause.** [The trial](overwriting-out-of-reach.md) asked one worker, and none if there were none. It also left out remote storage, whose credentials a confined task may be unable to read, and unconfined workers of another account.

**Fix.** Each worker tells the scheduler where its tasks may write. If they disagree about the folder, the call is refused, unless it asks for resources. Otherwise one task's trial speaks for all, in a bucket too.
With no workers, a lazy call goes on if the last ones could write there, or the folder is a temporary one. If not, it waits 15 s for a worker to try it, and is then refused.

| Option | Verdict |
|---|---|
| A trial on every worker | No task can be sent to a given worker, and a busy one would hold the call up |
| Wait for a first worker without limit | It hangs a script that starts its own workers afterwards |
| Set the old data aside until a worker has written | The client may have exited by then, which leaves the only copy under a hidden name |

**Cost.** One query for each overwrite, and two requests in a bucket. With no workers, a lazy overwrite that would have succeeded is refused if it is remote, or if none has joined since the scheduler started.
A worker that joins later with narrower folders can still fail the write, as any error can.

**Tests.** `test_an_overwrite_needs_every_worker_or_else_the_last_ones`, `test_a_bucket_that_tasks_may_not_write_is_not_emptied`, and `tests/bugs/isolation/overwrite_empties_store_then_is_refused.py`.
