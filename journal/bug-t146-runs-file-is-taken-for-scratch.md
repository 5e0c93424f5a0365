# T146: a run's own file is taken for scratch, and renamed in tasks

**Found by:** An independent tester.

**How it showed.** A module names its output by a random id, and a task saves it and counts its lines. The file gets another name, with no error.

**Cause.** `module_memos.scratch_files` takes a path for scratch if one function reaches both a write and a read of it. A module's `main` that writes an input and names the task's function counts too, so its tasks find no such file.

**Fix.** Only a path that is named like an input or scratch, or is removed again, is each process's own.

**Test.** `tests/bugs/analyst/a_runs_file_is_taken_for_scratch.py`.

**Cost.** None.
