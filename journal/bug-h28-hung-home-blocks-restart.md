# H28: one hung home folder blocked every restart and failover

**Found by:** An independent tester.

**How it showed.** The new scheduler claimed the state, and never served. A named pipe in place of an issued file did the same.

**Cause.** The fixes of J17 and J18 read every issued file at each start, with no deadline.

**Fix.** Each file has a thread, the start waits 3 s for them at most, and only regular files are read.

**Test.** `tests/bugs/operating/hung_home_folder_blocks_restart.py`.

**Cost.** Such a start takes 3 s longer.
