# T96: a retry reads an unfinished write

**Found by** an independent tester. A script submitted a write to mend a Zarr array, and retried its readers. They summed fill values: 10.0 and 0.0 for 36.0.

**Cause.** Only a first submission waited for its process's earlier writes.

**Fix.** A retried future waits for those that its pickles name, and is refused a read of the rest. A retried job waits for all of them (`reads.writers_before_retry`), apart from writes of its own targets, which take turns. Several jobs are retried in the order of their submission, and before futures.
Waiting only for what it reads would need the graph, which the client has let go. Nor would it cover a path that a task works out, since a graph's list of unfinished targets is fixed when it is sent.

**Cost.** A job's retry also waited for writes that it did not read, until [H77](bug-h77-retry-waits-for-an-unrelated-write.md).

**Tests.** `test_a_retry_waits_for_a_write_that_was_submitted_since`, which holds the write up, and `tests/bugs/client/retry_reads_an_unfinished_write.py`.
