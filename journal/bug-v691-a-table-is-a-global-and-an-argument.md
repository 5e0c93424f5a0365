# V691: a table that is both a global and an argument

**Found by** a developer, by reading the fix for [V401](bug-v401-modules-function-has-its-own-globals.md). No release had it.

**How it showed.** A script's function named a module's array and was also given it. Each task's change to its argument showed in the next task.

**Cause.** The two are pickled together, so both became the image's array, and that was lent only as a global. A lent argument was also not looked at between the tasks of one unit.

**Fix.** Whatever a pickle of arguments refers to is lent as an argument, so the executor loads the modules again after a task that changes it. A unit ends there.

**Cost.** A digest of that table around each such task, where 0.4.0 unpickled a copy.

**Test.** `test_a_table_that_is_also_an_argument_is_the_tasks_own_to_change`.
