# V114: partitions by size end elsewhere

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** After a shuffle of a frame with text, partitions took 312,438, 356,275, 344,502 and 328,145 bytes, and serially 313,606, 356,277, 345,792 and 329,371. With a `partition_size` between two such figures, `repartition` cut elsewhere, and 2,744 of a seeded sample's 4,000 rows were others. Sizes also differed after `from_pandas` alone, and by 10% for a persisted frame with many categories, which was cut into 200 partitions and serially 216.

**Promise.** B1: exactly the serial answer.

**Cause.** `memory_usage` counts Arrow's validity bitmaps. `columns._assemble_arrow` leaves out that of a column with no nulls, where a serial run has one. For categories the cause is probably their index's hash table, which a copy lacks: that was not confirmed.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/partitions_by_size_end_elsewhere.py`. It chooses the size so that the cut differs.
