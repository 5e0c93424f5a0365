# T145: a failed lazy append on S3 is read as fill values

**Found by** an independent tester. A task reads the array between `to_zarr(append_dim=..., compute=False)` and its graph, which fails. For 10 s from that read, its process takes the stretch for data: a mean of 5.0, not 10.0 or an error.

**Cause.** `unfilled._whole_until` remembers that an address and shape had no record, across graphs. A lazy append has its shape before its record. Nothing clears that memory when an executor enters another graph.

**Fix.** An executor forgets that with each other graph, and any process when it makes a record. Another script may still miss the record for 10 s, as it would have just before the append began.

**Cost.** A listing for each remote array, executor and change of graph.

**Test.** `tests/bugs/writers/failed_append_on_s3_reads_as_fill.py`.
