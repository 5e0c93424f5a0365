# T162: the script writes over its tasks' lines

**Found by** an independent tester.

**How it showed.** A module had `logging.basicConfig(filename="run.log", filemode="w")`. Tasks logged four rejected stations, and the script's closing line destroyed three of those lines, with no error.

**Promise.** Promise 1, and the manual's rule that a log which the import opens is added to.

**Cause.** `_Drafts.finish` gives executors the file with `O_APPEND`. The script's own descriptor has no such flag, and keeps its old position.

**In af1c33f2.** It is worse there: the script's earlier lines go too.

**Fix.** Once a module of the analyst's is imported, the script's logging files and that module's own text files get `O_APPEND` too (`recipes/shared_logs.py`). A `seek` takes it off again, so a file that is rewritten in place works as before.

**Cost.** None that we know of.

**Test.** `tests/bugs/analyst/script_writes_over_its_tasks_lines.py`.
