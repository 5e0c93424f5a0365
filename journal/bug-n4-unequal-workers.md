# N4: with workers of unequal size, the task is blamed

**Found by:** An independent tester.

**How it showed.** A task "does not fit in any worker's memory" while the large worker restarts. Scattered data that lands on a small worker raises `LookupError` in its reader. And a task runs out of memory three times on a small worker, beside an idle large one.

**Cause.** `safety/reports.py` looks only at the workers that are there at that moment, and does not send a task that ran out of memory to a larger one. `runtime/worker/graphs.py` reports an argument that it cannot hold as the task's exception. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/restart_of_the_large_worker_blames_a_task.py`, `tests/bugs/liveness/scattered_data_fails_on_a_small_worker.py`, `tests/bugs/liveness/out_of_memory_on_a_small_worker_beside_a_large_one.py`, expected to fail.
