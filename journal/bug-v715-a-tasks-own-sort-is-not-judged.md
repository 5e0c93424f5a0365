# V715: a task's own sort is not judged

**Found by** following a lead from reading.

**How it showed.** A frame with computed text was sorted by `set_index`. The script was refused `map_partitions(len)`, but a task that was given the frame, or sorted it itself, got other lengths than a serial run. Without text, and after a task's own `persist`, they were the same.

**Cause.** The sort's sample is seeded by the frame's name, which covers the whole of each of Arrow's buffers. `partition_ends` acts only in the client, and only that knows which text has travelled.

**Open.** To doubt all text that has reached a task would refuse sums of floats and `to_parquet` in programs that are right today. To send each column with its seal (`arrow_tokens`) would digest all sliced text, and change results' fingerprints.

**Test.** `test_nor_does_a_tasks_own_sort_end_them_elsewhere` in `tests/client/test_serial_partitions.py` is expected to fail.
