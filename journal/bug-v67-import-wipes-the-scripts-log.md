# V67: an executor's import wipes the script's log

**Found by:** An independent tester.

**How it showed.** A helper opened `run.log` with mode `w` at its top level. Computing a pure function of it turned the script's earlier lines into zero bytes.

**Cause.** Every executor repeated the import's effects in the script's folder.

**Fix.** An import that the script has already run changes no file that exists: see [the design](modules-as-the-script-has-them.md).

**Test.** `tests/bugs/analyst/pure_task_wipes_the_scripts_log.py`, and fifteen ways to destroy a file in `tests/client/test_module_values.py`.

**Cost.** Only Python's calls, the usual file libraries and commands that plainly remove, move or redirect are met. Other C code, a shell script's own `rm`, and a file opened with `r+` still act again.
