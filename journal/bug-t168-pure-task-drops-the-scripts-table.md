# T168: a pure task drops the script's table

**Found by** an independent tester.

**How it showed.** A module began its SQLite table afresh on import, with `drop table if exists`. The script committed a row, and computed a pure function of that module. The row was gone, with no error. A module that ran `cp template.txt report.txt` likewise lost the script's addition to the report. It breaks B8, and the promise that what an import "would overwrite or remove stays". V85 names only shell scripts, a module's own C code and mode `r+`. af1c33f2 has it too.

**Cause.** `spared_files` treats `sqlite3.connect` as mode `a`, so the repeated import gets the real database. `_REMOVES` knows `rm` and `mv`, but not `cp`.

**Fix.** A lone `cp` or `ln` whose targets exist is left out. SQLite and other programs are open.

**What failed.** A draft would not do, since tasks write through a connection that stays open. So we had an authorizer and temporary triggers skip the import's changes to existing tables. That passed this script, and was undone. An independent tester showed that it broke `to_sql(if_exists="replace")`, `RETURNING` and swaps by renaming, and left a table on a worker's own disk stale, with no error.

**Test.** `tests/bugs/analyst/pure_task_drops_the_scripts_table.py`.

**Since.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.
