# C6: a task's nonsense restarted every worker for ever

**Found by:** An independent tester.

**How it showed.** A deeply nested message, a 65 MB error or print, or a tiny result in a segment ended the worker's incarnation, with everybody's values. The task was not blamed, so it went on to the next worker.

**Cause.** Only one kind of decoding error was caught, messages had no limit, a segment's size was believed, and no worker's end counted against a task.

**Fix.** Anything that goes wrong in handling an executor's message ends that executor, and nothing more of it is believed. Messages have at most 4 MiB. Prints are checked and rationed by the worker, an executor may have one question open, and a batch cannot end with nothing done unless the lease lapsed. If the worker breaks all the same, as it starts a run or takes in its result, it reports that run as crashed before it leaves (`blame.py`). A run that was merely there is not blamed, and nor is any for a worker that is killed or lost, but for [H20](bug-h20-worker-killed-for-memory.md).

**Test.** `tests/worker/test_nonsense.py`, and `test_a_task_that_breaks_each_worker_is_named_and_its_neighbour_is_not`.

**Cost.** Eight bytes a message. An unconfined task that kills its worker with a signal still looks like a lost machine.
