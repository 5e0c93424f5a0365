# V110: a getter skips its set-up in tasks

**Found by:** An independent tester.

**How it showed.** `get_logger()` added a handler if `_logger` was `None`. Once the script had called it, tasks' lines were lost. af1c33f2 was right.

**Cause.** Tasks were given the script's `_logger`, which travels by its name. Only flags and sets were known to say that a process is set up.

**Fix.** The global is still the script's. But if the guarded code configures a logger or a library, a task's first call of the getter first runs just that code, with the script's value hidden and existing files spared (`executor/getters.py`). A method's private logger is each process's own.

**What failed.** The first fix left such a global to each process. An independent tester saw that tasks then read `None` where only the script calls the function, and that a run's folder or a fitted model was no longer the script's.

**Test.** `tests/bugs/analyst/getter_skips_its_set_up_in_tasks.py`, and `test_a_getter_that_sets_a_library_up_has_the_scripts_changes_too`.

**Cost.** Whatever else that code loads or makes is made once more in each executor, and dropped.
