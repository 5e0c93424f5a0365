# N406: a script's subclass breaks its module's register

**Found by** an independent tester.

**How it showed.** Tasks could not use a table that `__init_subclass__` fills, once the script had defined a subclass.

**Cause.** Making the copy of the script's class ran the hook again, while the image was half loaded. With a list for a register, it silently added a second entry.

**Fix.** No hook or metaclass of an image's class runs for a copy of a script's class, since the image has what it did (`values/lineage.py`).

**Cost.** A hook that sets a library up for the script's class is now refused, as it is for a module's. To run it later was weighed, but its keywords are gone, and many raise for a name that they have already.

**Test.** The script of N406, and `test_a_modules_hook_does_not_run_again_for_the_scripts_subclass`.
