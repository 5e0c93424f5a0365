# N20: `save_mfdataset` of many files ran out of descriptors

**Found by:** An independent tester. [Turns](turns.md) caused it.

**How it showed.** With 1,000 lazy data sets and the usual limit of 1,024 descriptors, it raised "Too many open files".

**Cause.** The call took one turn for all its files, and then another for each, with an open lock file and a thread.

**Fix.** It takes only the first.

**Test.** `test_saving_many_files_takes_no_turn_for_each` in `tests/faults/test_turns.py`, and `tests/bugs/writers/save_mfdataset_runs_out_of_descriptors.py`.

**Cost.** None.
