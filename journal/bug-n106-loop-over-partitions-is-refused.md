# N106: a loop over all partitions of a sort is refused (open)

**Found by:** An independent tester.

**How it showed.** `for part in frame.partitions` raised after a sort whose serial divisions cannot be learnt, though it used every row. af1c33f2 ran it.

**Cause.** The latest part of [V4's fix](bug-v4-divisions.md) refuses the choice of a partition, and a loop chooses them one at a time.

**Fix, in part.** Dask's indexer has no `__iter__`, so the caller's bytecode tells iteration from a choice (`call_sites.is_iterating`). A `for`, `list` or `map` over `partitions` is no longer refused. Like `to_delayed()`, it shows where partitions end.

**Still open** for a loop that subscripts with each of `range(npartitions)`. Its first step cannot be told from `partitions[0]` without following the index back through the caller's code. `to_delayed()` and `divisions=` avoid it.

**Tests.** `test_a_loop_over_all_partitions_of_a_sorted_frame_is_not_refused`. `test_a_loop_that_counts_the_partitions_of_a_sorted_frame_is_not_refused` is expected to fail.
