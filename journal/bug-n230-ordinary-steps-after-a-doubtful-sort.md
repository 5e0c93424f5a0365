# N230: ordinary steps are refused after a sort whose ends are in doubt (open)

**Found by** an independent tester, who ran 42 programs on a persisted bag's persisted frame after `set_index`.

**How it shows.** Twelve raise `GraphError`. `describe` and `median_approximate` do depend on the ends. The other ten need not: a group's `idxmax`, `rolling` and `head`, `resample("5D")`, `values`, `to_dask_array`, `astype("category")`, a `map_partitions` that works row by row, and two that compute the index from `reset_index` and then drop it.

**Cause.** A step is allowed only if [a rule](bug-v143-steps-that-see-unknown-ends.md) shows that it cannot see the ends. Some of these have no rule yet. For the rest none is possible, since only what the program does with the result makes them harmless.

**Test.** `test_nor_is_an_ordinary_step_that_has_no_rule` in `tests/bugs/test_partition_ends.py` has seven of them, and is expected to fail.
