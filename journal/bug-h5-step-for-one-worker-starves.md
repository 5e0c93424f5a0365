# H5: on a busy cluster, a step that needs a particular worker starves

**Found by:** An independent tester.

**How it showed.** A graph of two tasks, the second needing the one GPU, was still waiting after 80 s beside another user's short tasks. So was a sum that fitted only the one large worker.

**Cause.** A worker outside a graph's crew takes it only as a last resort. The crew never changes, since tasks that its members cannot run count as their part (`policy/crews.py`). This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/gpu_step_starves_on_a_busy_cluster.py`, `tests/bugs/liveness/large_task_starves_on_a_busy_cluster.py`, expected to fail.
