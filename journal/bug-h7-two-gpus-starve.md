# H7: a task that needs two GPUs starves behind tasks that need one

**Found by:** An independent tester.

**How it showed.** On a worker with two GPUs, a trivial task that needed both waited for over 80 s, while another user finished 328 that needed one.

**Cause.** Each GPU that is freed goes to the next task that fits. `policy/blocks.py` reserves nothing, and preemption skips graphs that wait for resources. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/task_that_needs_two_gpus_starves.py`, expected to fail.
