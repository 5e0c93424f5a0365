# N404: a run ends at 40,000 names

**Found by** an independent tester.

**How it showed.** A long task was cancelled by its neighbours' files, or by its own keeps.

**Cause.** Each neighbour's name and each keep added to its log, and a full log ended its run.

**Fix.** A keep removes its changes from the log. Past 100,000 notes of others, the log is marked as one that cannot be undone.

**Cost.** Such a run is refused after a death.

**Test.** `test_keeping_each_file_leaves_the_log_short_and_the_files_synced` in `tests/worker/test_undoing_programs.py`, and its scripts by hand.
