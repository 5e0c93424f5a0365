# T411: kept files are empty, or half written

**Found by** an independent tester.

**How it showed.** After a power cut they were empty. With two threads, one's `keep_files()` kept the other's open file.

**Cause.** Nothing was synced, and an open file was reported as finished.

**Fix.** Files and their folders are synced before the keep is on record. A new file that is open stays unfinished, and is owed.

**Cost.** Two syncs for each kept file.

**Test.** `test_a_file_that_is_open_as_it_is_kept_is_not_whole` in `tests/faults/test_repeating.py`, and `test_keeping_each_file_leaves_the_log_short_and_the_files_synced`.
