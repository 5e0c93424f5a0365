# H1: a task with many small inputs was never run and never failed

**Found by:** An independent tester.

**How it showed.** One task read 20,000 arrays of 50 kB on a worker of 2 GB. After 100 s there was no result and no error.

**Cause.** Values under 64 kB are copied into the batch's message, so the worker passed its limit and killed the executor while that was still receiving. It had not yet taken a run, so there was no culprit, and the run was queued again.

**Fix.** An executor that is killed for memory always answers for the first run of its batch. The first time, that run gets no strike, and is [retried alone](bug-n3-neighbours-memory.md). After that it is counted, and the graph fails with an error that names it.

**Test.** `test_a_run_whose_executor_overflows_before_it_starts_is_counted`, in `tests/worker/test_memory_rules.py`, and `tests/bugs/liveness/many_small_inputs_kill_the_executor_for_ever.py`.

**Cost.** None. But such a task still needs several times its inputs' size, since they are copied on their way to it. So that graph now fails as out of memory, though the same bytes in larger chunks fit.
