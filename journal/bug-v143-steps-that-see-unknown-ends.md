# V143: some steps see unknown ends of partitions, and are not refused

**Found by** an independent tester, a model.

**How it showed.** A persisted bag's persisted frame was given `set_index`. Then `query("v > v.mean()")` kept other rows than in the serial run, and `eval("z = v - v.mean()")` gave other values, since Dask evaluates such text in each partition. `concat` with `interleave_partitions` gave another order, `shuffle(ignore_index=True)` another index, and `divisions` other bounds. Two serial runs agreed on the partitions. 2cd11efb differs too.

**Cause.** `unknown_divisions` lists the steps that can see the ends, and allows any other. These are not in its list.

**Test.** `tests/bugs/test_partition_ends.py`.
