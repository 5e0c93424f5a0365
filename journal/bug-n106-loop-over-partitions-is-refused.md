# N106: a loop over all partitions of a sort is refused (open)

**Found by:** An independent tester.

**How it showed.** `for part in frame.partitions` raised after a sort whose serial divisions cannot be learnt, though it used every row. af1c33f2 ran it.

**Cause.** The latest part of [V4's fix](bug-v4-divisions.md) refuses the choice of a partition, and a loop chooses them one at a time.

**No fix has been tried.** Iteration could be told apart by replacing Dask's indexer, but not a loop over `range(npartitions)`. The refusal stays, since the silent wrong answer was worse. `to_delayed()` and `divisions=` avoid it.

**Test.** `test_a_loop_over_all_partitions_of_a_sorted_frame_is_not_refused` is expected to fail.
