# N4: with workers of unequal size, the task was blamed

**Found by:** An independent tester.

**How it showed.** It failed when the one large worker restarted, when it ran out of memory on a small one, or when a large argument did not fit a small one.

**Cause.** Only the workers present at that instant counted, and a task went back to its inputs whatever had happened there.

**Fix.** A task that fits only a worker that has gone waits two leases for another. One that runs out of memory goes next to the largest suitable worker. A worker that cannot hold an argument stops the run and reports it as too big, where it used to raise in the task (`N4-blob`, and `test_an_argument_that_cannot_fit_is_not_the_tasks_exception`). An `at_most_once` task has had its grant by then, and still fails.

**Test.** Its scripts are listed under `N4` in `tests/bugs/cases.toml`.

**Cost.** A task that is too big for every worker left fails up to 30 s later.

**Found by the simulator, after the fix.** A task that had outgrown a small worker waited for a large one that had gone, beside idle workers. It now tries those at once.
