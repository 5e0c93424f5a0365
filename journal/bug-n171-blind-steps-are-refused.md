# N171: steps that cannot see the ends of partitions are refused

**Found by** an independent tester, a model.

**How it showed.** After `dd.from_pandas(frame.compute(), 6).set_index("t")` of a frame with text, these raised `GraphError`: `itertuples`, `reset_index().to_csv(index=False)`, `merge(small).head()` and `reset_index().v.nunique()`. 2cd11efb gave the serial answer for each. `iterrows` is refused too.

**Cause.** Dask's own loops over rows call `get_partition`, which is taken for a choice of one partition. The other steps drop the new index, or read only its start, but are not among those that `unknown_divisions` knows to do so.

**Fix.** The rules of [V143](bug-v143-steps-that-see-unknown-ends.md) allow them, and a loop over rows is judged once, as a whole.

**Test.** `tests/bugs/test_partition_ends.py`.
