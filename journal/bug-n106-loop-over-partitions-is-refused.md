# N106: a loop over all partitions of a sort is refused

**Found by:** An independent tester.

**How it showed.** `for part in frame.partitions` raised after a sort whose serial divisions cannot be learnt, though it used every row. af1c33f2 ran it.

**Cause.** The latest part of [V4's fix](bug-v4-divisions.md) refuses the choice of a partition, and a loop chooses them one at a time.

**Fix, in part.** Dask's indexer has no `__iter__`, so the caller's bytecode tells iteration from a choice (`call_sites.is_iterating`). A `for`, `list` or `map` over `partitions` is no longer refused. Like `to_delayed()`, it shows where partitions end.

Nor is a subscript, or `get_partition`, of the variable of a loop over `range(npartitions)` in the same function (`call_sites.is_counting`).

On Python 3.13 that missed comprehensions, which may take their iterator twice. `tests/client/test_call_sites.py` now has these loops, and passes on 3.11 and 3.13.

**Still open** where the index comes from elsewhere, as in a helper, or from Python 3.12 in a generator expression, whose range forgets its start. That cannot be told from the choice of one partition. `to_delayed()` and `divisions=` avoid it.

**Tests.** `test_a_loop_over_all_partitions_of_a_sorted_frame_is_not_refused` and `test_a_loop_that_counts_the_partitions_of_a_sorted_frame_is_not_refused`. `test_a_loop_may_have_a_helper_take_each_partition_of_a_sorted_frame` is expected to fail.

**How it ended.** A loop over all partitions can see where they end: `[len(part) for part in frame.partitions]` differed from a serial run with no error. So it is now refused by design, like `to_delayed()`, and the guesses from bytecode and their tests are gone.
