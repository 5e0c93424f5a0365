# N119: a task's spawned process cannot take the script's function (open)

**Found by:** An independent tester, in the fix for [N90](bug-n90-task-cannot-pickle-the-scripts-class.md).

**How it showed.** A task gave a function of the script to a pool that uses `spawn` or `forkserver`, which raised that it cannot be pickled.

**Cause.** Serially such a child imports the script. An executor's child has no script to import, so the executor does not let the pool pickle by name.

**What was weighed.** Having `multiprocessing` pickle these by value would give each function its own copy of the globals. A pool's `initializer` that sets a global would then be silently ignored, which is worse than the error.

**Test.** `test_a_task_may_give_the_scripts_function_to_a_spawned_process` is expected to fail.
