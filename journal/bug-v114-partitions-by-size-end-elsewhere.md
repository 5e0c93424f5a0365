# V114: partitions by size end elsewhere

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** After a shuffle of a frame with text, partitions took 312,438, 356,275, 344,502 and 328,145 bytes, and serially 313,606, 356,277, 345,792 and 329,371. With a `partition_size` between two such figures, `repartition` cut elsewhere, and 2,744 of a seeded sample's 4,000 rows were others. Sizes also differed after `from_pandas` alone, and by 10% for a persisted frame with many categories, which was cut into 200 partitions and serially 216.

**Promise.** B1: exactly the serial answer.

**Cause.** `memory_usage` counts Arrow's validity bitmaps. `columns._assemble_arrow` leaves out that of a column with no nulls, where a serial run has one. For categories the cause is probably their index's hash table, which a copy lacks: that was not confirmed.

**Fix.** The serial sizes cannot be known, but they can be bounded (`graph/dask/serial_sizes.py`). Dask's cut is greedy, so if the lower and the upper bounds give one cut, all sizes between do. Otherwise the frame is in doubt, and [steps that can see its ends raise](bug-v4-divisions.md). A partition that one task reads and measures has never been copied, so its size is exact.
Doubting every cut by size would have refused `repartition(partition_size="100MB").map_partitions(f)` for any frame with text. The bounds are about 1/8 of a byte apart for each row and column of text. They are wide for many categories, whose table is counted, and leave out the table of a plain index, which neither a slice nor a shuffle's output has.

**Test.** `tests/bugs/analyst/partitions_by_size_end_elsewhere.py`. It chooses the size so that the cut differs.
