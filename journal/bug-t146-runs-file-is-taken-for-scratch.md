# T146: a run's own file is taken for scratch, and renamed in tasks

**Found by:** An independent tester.

**How it showed.** A module names its output by a random id, and a task saves it and counts its lines. The file gets another name, with no error.

**Cause.** `module_memos.scratch_files` takes a path for scratch if one function reaches both a write and a read of it. A module's `main` that writes an input and names the task's function counts too, so its tasks find no such file.

**Fix.** A file is scratch only if the call removes it, or its global is named like an input, and never in a function that submits tasks. Others keep the script's name, and are checked as in V86.

**Test.** `tests/bugs/analyst/a_runs_file_is_taken_for_scratch.py`.

**Cost.** None.
