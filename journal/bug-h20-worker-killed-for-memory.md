# H20: a task that got its whole worker killed for memory never failed

**Found by:** An independent tester.

**How it showed.** Where a container's limit was the worker's own, a task that filled it quickly killed 45 workers in 30 s.

**Cause.** The worker looked at memory five times a second, and a run that is lost with its worker counts for nothing.

**Fix.** A running task is looked at every 20 ms. If it holds a quarter of the limit, and at its present rate would fill it within 0.25 s, the worker tells the scheduler. If that worker's link breaks within a second, and its process is proven gone, the run counts as out of memory. Counting every death would have named innocent tasks on preempted machines.

**Test.** `test_a_task_that_gets_each_worker_killed_for_memory_is_named`.

**Cost.** Fifty reads of `/proc` a second for each busy slot, and a new message. Up to three workers still die before the task is named. A death that only a lease proves is not counted.
