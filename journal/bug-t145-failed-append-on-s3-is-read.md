# T145: a failed lazy append on S3 is read as fill values

**Found by** an independent tester. A task reads the array between `to_zarr(append_dim=..., compute=False)` and its graph, which fails. For 10 s from that read, its process takes the stretch for data: a mean of 5.0, not 10.0 or an error.

**Cause.** `unfilled._whole_until` remembers that an address and shape had no record, across graphs. A lazy append has its shape before its record. Nothing clears that memory when an executor enters another graph.

**Fix.** An executor forgets that with each other graph, and any process when it makes a record. That left other scripts missing the record for 10 s. So the memory now vouches only for a read in which no chunk has a whole step of fill values, along any axis. Any other lists again.

**Cost.** A listing for each remote array, executor and change of graph, and for each read with such a step, as where a row of a chunk is all land.

**Test.** `tests/bugs/writers/failed_append_on_s3_reads_as_fill.py`, and `test_another_scripts_failed_append_is_not_read_as_fill`.
