# V111: the script's flag is lowered in tasks

**Found by** an independent tester.

**How it showed.** A module's configuration had `if not self._loaded: self.load()`, and the script called `load("ssp585.json")`. Tasks loaded the default file over it, and gave 280 in place of 284. A bias correction that the script had fitted was skipped, since `fitted` was `False` in tasks. No error was raised. A task's `assert _initialised` fails likewise.

**Promise.** Promise 1, and the manual's rule that tasks see your own modules with the values that your script has at submission. No library is set up here, so V85 does not cover it.

**Cause.** `Memos.read` puts the flag in `flagged`, since `_only_loads` refuses any assignment to an attribute. Matching then gives the object the script's other values, but leaves the flag as the import made it.

**In af1c33f2.** It is wrong there too.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/scripts_flag_is_lowered_in_tasks.py`, and with `--fitted`.
