# V110: a getter skips its set-up in tasks

**Found by:** An independent tester.

**How it showed.** `get_logger()` added a handler if `_logger` was `None`. Once the script had called it, tasks' lines were lost. af1c33f2 was right.

**Cause.** Tasks were given the script's `_logger`, which travels by its name. Only flags and sets were known to say that a process is set up.

**Fix.** Whatever a getter tests is each process's own, if the guarded code configures a logger, or calls or assigns in a library for the effect alone (`module_memos._is_for_this_process`). Effects on files do not count. Nor does a getter that keeps data from its arguments, since the script's may be others than a task's.

**Test.** `tests/bugs/analyst/getter_skips_its_set_up_in_tasks.py`.

**Cost.** The script's later change to what such a getter keeps is missed, as it was in af1c33f2. That is listed under V85.
