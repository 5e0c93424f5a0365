# V570: a repeated store starts from its own output (open for buckets)

**Found by** an independent audit, by reading.

**How it showed.** A function opened its graph's target by name, and added 1. Its worker died just after the chunk was stored. The rerun added 1 again, with no error.

**Cause.** A store is repeatable unless the graph is seen to read its array, and a path that a function opens is not seen.

**Fix.** A task notes a digest of what it reads of such an array in the graph's fence, and a rerun that reads something else raises (`rereads`). To raise at any such read would refuse right programs with no fault. To compare the chunk's time with the fence's would rest on a clock.

**Still open** in a bucket, which has no fence. The notes could be objects beside the array, but then every such read would need a write, and the client would have to remove them however the graph ends. And `job.retry()` begins with a new fence, so it forgets the notes.

**Cost.** Two empty files for each such read. Other reads in a graph that stores to Zarr resolve their array's path.

**Test.** `test_a_store_is_not_repeated_from_its_own_output` in `tests/faults/test_ended_writes.py`, whose case for S3 is expected to fail.
