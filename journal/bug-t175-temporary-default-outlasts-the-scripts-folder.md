# T175: a temporary default outlasts the script's folder

**Found by** an independent tester.

**How it showed.** A module had `OUT = tempfile.mkdtemp(...)`, and the script set `helper.OUT = "results"`. The graph succeeded, and none of 4 files was in `results`. Tasks also kept such an entry of a dictionary, and a name made from `os.getpid()`.

**Promise.** The answer of a serial run (B1), with a module's values as the script has them at submission.

**Cause.** `Matcher._matched` keeps the executor's value if `_is_temporary`, and `match_globals` skips names in `Memos.from_pid`. Neither asks whether the script has replaced the value.

**In af1c33f2.** It has it too.

**Fix.** Closed by [the image](modules-as-an-image.md): no executor imports the module again, and tasks have a copy of the script's.

**Test.** `tests/bugs/analyst/temporary_default_outlasts_the_scripts_folder.py`.
