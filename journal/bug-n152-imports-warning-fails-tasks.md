# N152: an import's warning fails tasks

**Found by** an independent tester.

**How it showed.** A module divided by zero as it was imported, and the script then made warnings errors. The call raised that `RuntimeWarning`.

**Promise.** The answer of a serial run (B1).

**Cause.** An executor's import warns again, and is judged by the script's later filters.

**In af1c33f2.** It has it too.

**Fix.** It is open.

**Test.** `tests/bugs/analyst/imports_warning_fails_tasks.py`.
