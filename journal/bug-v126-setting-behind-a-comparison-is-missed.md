# V126: a setting behind a comparison is missed

**Found by** an independent tester.

**How it showed.** `use_year` had `if year != YEAR: os.makedirs(...); YEAR = year`. After the script's `use_year(2020)`, tasks used 2000. A direct assignment to `opts.method` was missed too, because of such a function that nobody called. A model whose `fit` saved a file under `if not self.fitted` was unfitted in tasks. No library is set up, as it is in V85.

**Promise.** The answer of a serial run (B1), with a module's values as the script has them at submission.

**Cause.** `module_memos._sets_up` takes a comparison that guards almost any call for a process's set-up, and `_own_to_process` does so for a flag. The name goes in `Memos.flagged`, which the matcher skips in every module and object.

**In af1c33f2.** It has it too.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/setting_behind_a_comparison_is_missed.py`.
