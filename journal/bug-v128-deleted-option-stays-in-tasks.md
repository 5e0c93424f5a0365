# V128: a deleted option stays in tasks

**Found by** an independent tester.

**How it showed.** After `del OPTIONS.limit` on a module's `SimpleNamespace`, tasks still applied the limit, and gave `(0, 2, 3, 3)` for `(0, 2, 4, 6)`. A deleted global stayed too.

**Promise.** The answer of a serial run (B1), with a module's values as the script has them at submission.

**Cause.** `Matcher._match_attributes` and `match_globals` go through the names that the script has, and remove no others.

**In af1c33f2.** It has it too.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/deleted_option_stays_in_tasks.py`.
