# V124: a task's own registration is dropped

**Found by** an independent tester.

**How it showed.** Tasks imported a module that registered a `singledispatch` case. After the script changed an unrelated global, all 8 tasks took the default.

**Promise.** The answer of a serial run (B1).

**Cause.** V116's fix makes the register equal to the script's, and the executor does not import that module again.

**In af1c33f2.** It is right there, so this is a regression.

**Fix.** Cases that the executor had before matching, and the script lacks, are registered again.

**Test.** `tests/bugs/analyst/tasks_own_registration_is_dropped.py`.
