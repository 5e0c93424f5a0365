# V91: a function's own flag makes tasks skip its set-up

**Found by:** An independent tester.

**How it showed.** A function sets a library up once, and notes that in an attribute of its own. Tasks get the flag without the set-up.

**Cause.** Functions' attributes are now matched, and `module_memos._raised` sees no flag in guarded code that only assigns or calls `update`.

**Fix.** A flag also stays each process's own if the code behind it changes an entry or attribute of another object.

**Test.** `tests/bugs/analyst/a_functions_own_flag_skips_its_set_up.py`.

**Cost.** None.
