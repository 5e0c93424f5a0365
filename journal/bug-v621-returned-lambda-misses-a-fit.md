# V621: a returned lambda misses its task's fit of a global

**Found by** an independent tester.

**How it showed.** A task changed a module's frame, deque or large array in place, and returned a lambda that read the unchanged one. 0.4.0 was right.

**Cause.** The fix for V401 sends along only the globals that tasks have changed, and looked for that only in plain containers and small arrays.

**Fix.** Globals that an inner function names are also digested as the module is loaded (`own_modules/as_loaded.py`).

**Cost.** That digest, once for each load. Mapped files are not read.

**Test.** `test_a_returned_function_keeps_a_global_that_its_task_has_changed`.
