# N601: a library's temporary folder fails a rerun

**Found by** an independent tester.

**How it showed.** A task imported Matplotlib, and a death gave `SkippedFile`. That came with the fix of T406.

**Cause.** No debt was forgiven, and the folder is made once for each process.

**Fix.** A private name directly in the temporary folder is not owed.

**Cost.** None.

**Test.** `test_what_a_library_leaves_among_the_temporary_files_is_not_owed` in `tests/faults/test_repeating.py`.
