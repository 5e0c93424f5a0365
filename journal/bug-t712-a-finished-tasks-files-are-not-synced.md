# T712: a finished task's files are not synced

**Found by** reading the code.

**How it showed.** It was not staged. A task's result is copied to another machine, so after a power cut it would name files that are empty.

**Cause.** Only `keep_files` synced.

**Fix.** The recorder syncs a run's files and their folders before its result is taken. It first has them all begin to be written, so that one commit serves many. The cache folder is left out.

**Cost.** In two alternating runs on a local disk of a busy machine, a task with 2,000 small files took 1.35 s against 1.15, and 200 tasks with one each took 1.4 and 1.6 s against 1.2 and 1.3. A slower disk pays more.

**Test.** `test_its_files_are_synced_before_its_result_is_taken` in `tests/faults/test_repeating.py`.
