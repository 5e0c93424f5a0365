# V143: some steps see unknown ends of partitions, and are not refused

**Found by** an independent tester, a model.

**How it showed.** A persisted bag's persisted frame was given `set_index`. Then `query("v > v.mean()")` kept other rows than in the serial run, and `eval("z = v - v.mean()")` gave other values, since Dask evaluates such text in each partition. `concat` with `interleave_partitions` gave another order, `shuffle(ignore_index=True)` another index, and `divisions` other bounds. Two serial runs agreed on the partitions. 2cd11efb differs too.

**Cause.** `unknown_divisions` listed the steps that can see the ends, and allowed any other. These were not in its list.

**Fix.** A step is allowed only if `graph/dask/blind_steps.py` has a rule for its exact class. The doubt is followed forwards, as four things that may be unknown: the ends, their number, the index and the order of rows. Each rule says which it sees, hides or adds. Whoever takes a frame's tasks sees all four, so the hooks on `map_partitions`, `melt`, `to_bag` and the like are gone, with the search of the stack that told Dask's calls from the user's.
The text of a `query` is parsed, and allowed only if it consists of listed forms.

Following the doubt forwards also ended N171, and lets a frame be persisted with an unknown index or order.

**What had moved into the guarantees.** 0.3.0 admitted that such a sort "gives the serial rows, but may end partitions elsewhere". The page had since gained cuts by size, and the order of ties. Both now raise, and that sentence is back.

| What follows the ends | After a cut | After a sort |
|---|---|---|
| The order of ties | Raises | Raises |
| Files' ends, a sum's last bits, the order of groups | Raise | Allowed, as in 0.3.0. To refuse them would refuse `df.merge(computed).set_index("time")` before any `to_parquet` or mean |

- Whether there are ties is found out by one pass over the column, and only when their order is about to show or be persisted. To refuse every sort would have refused `compute`.
- The order of groups was not on anybody's list. Dask sorts each partition's groups, and then takes them as they first appear. After a cut it is allowed if the groups come out sorted from pieces that end wherever any possible cut could, since they then do from every cut.

**Not judged.** A `head` that is complete here could have run short serially. A column whose dtype differs among partitions, as when `where` puts NaN in only some, is taken to have one.

**Test.** `tests/bugs/test_partition_ends.py`. `tests/client/test_blind_steps.py` has Dask run each allowed program on a frame that is cut in two ways, and demands one answer.
