# T168: a pure task drops the script's table

**Found by** an independent tester.

**How it showed.** A module began its SQLite table afresh on import, with `drop table if exists`. The script committed a row, and computed a pure function of that module. The row was gone, with no error. A module that ran `cp template.txt report.txt` likewise lost the script's addition to the report. It breaks B8, and the promise that what an import "would overwrite or remove stays". V85 names only shell scripts, a module's own C code and mode `r+`. af1c33f2 has it too.

**Cause.** `spared_files` treats `sqlite3.connect` as mode `a`, so the repeated import gets the real database. `_REMOVES` knows `rm` and `mv`, but not `cp`.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/pure_task_drops_the_scripts_table.py`.
