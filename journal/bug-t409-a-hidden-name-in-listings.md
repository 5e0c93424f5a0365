# T409: a neighbour's listing shows a hidden name

**Found by** an independent tester.

**How it showed.** With no fault, 7 to 10% of tasks counted 401 files for 400.

**Cause.** The folder for what a run keeps was made beside the user's file, to inherit its rights, and then moved.

**Fix.** That folder is private anyway, so it is made in the home. Only a link that fails across a quota, and undoing itself, still use the old way.

**Cost.** None.

**Test.** `test_keeping_an_old_file_makes_no_name_beside_it` in `tests/worker/test_undoing_programs.py`.
