# V570: a repeated store starts from its own output

**Found by** an independent audit, by reading.

**How it showed.** A function opened its graph's target by name, and added 1. Its worker died just after the chunk was stored. The rerun added 1 again, with no error.

**Cause.** A store is repeatable unless the graph is seen to read its array, and a path that a function opens is not seen.

**Fix.** A task tells the scheduler a digest of what it reads of such an array, before it stores anything or returns, and a rerun that reads something else raises (`core/files/readings.py`). To raise at any such read would refuse right programs with no fault. To compare the chunk's time with the graph's would rest on a clock.

The digests were first files in the graph's fence. A bucket has no fence, and `job.retry()` begins with a new one, so both were still wrong. Those files also went when a follower lifted the fence, which was right: no store can change the array after that. So such reads are still not compared.

**Cost.** One wait for the scheduler in each run that reads its graph's target. Other reads in a graph that stores to Zarr resolve their array's path.

**Tests.** `test_a_store_is_not_repeated_from_its_own_output` and `test_nor_by_a_retry_of_its_job` in `tests/faults/test_ended_writes.py`.
