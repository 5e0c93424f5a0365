# K401: appends, commits and temporary files are slow

**Found by** an independent tester.

**How it showed.** Each cost milliseconds, 17 to 100 times as much as on 2cd11efb.

**Cause.** Each waited for the scheduler to sync a record.

**Fix.** Partial. A file that is opened again and again, or made and removed so, stays on record as unfinished until that stops. An append went from about 8 ms to 0.7 ms on a busy machine, where 2cd11efb took 0.09 ms. The rest is two `ptrace` stops and the recorder's Python.
A temporary file has a new name each time, which must be on record before it exists, or a lost run would leave it unknown. In a folder of the task's own it does not wait.
Tasks that fill one missing cache file still take turns. At the second task's `open` that cannot be told from a scratch file which was removed if it was there.

**Cost.** Such a file counts as half written for 20 ms or more after it was last closed.

**Test.** `test_a_file_that_is_opened_again_and_again_is_undone` in `tests/faults/test_repeating.py`, and its scripts by hand, which still fail.
