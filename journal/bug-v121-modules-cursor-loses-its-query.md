# V121: a module's cursor loses its query

**Found by** an independent tester.

**How it showed.** A module ran a query on a global cursor. Afterwards its columns were `seq`, `name` and `file`, in tasks and in the script.

**Promise.** The answer of a serial run (B1).

**Cause.** `likenesses.py` runs `PRAGMA database_list` on any object of `sqlite3`, and a cursor has `execute` too.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** A cursor's connection is asked for its file, and not the cursor (`recipes/likenesses.py`).

**Test.** `tests/bugs/analyst/modules_cursor_loses_its_query.py`.
