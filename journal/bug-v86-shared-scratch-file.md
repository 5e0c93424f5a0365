# V86: a scratch file that is named by a module's random id is shared (open)

**Found by:** An independent tester, in the fix for V69.

**How it showed.** A module had `NAMELIST = f"namelist-{RUN_ID}.txt"`, with an id from `uuid4()`. Tasks wrote that file and read it back, and got each other's contents.

**Cause.** [Tasks now have the script's values](modules-as-the-script-has-them.md), so all executors have one name, as threads would. Before, each drew its own.

**Fix.** Open. Names from `tempfile` or `getpid`, and random ones with a word like "scratch", stay each process's own. Leaving every random id alone would scatter one run's outputs over a folder for each executor, also silently.

**Test.** `tests/client/test_module_values.py`, expected to fail.

**Cost.** None.
