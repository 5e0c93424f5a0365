# H77: a job's retry waits for an unrelated write

**Found by** an independent tester. Beside a write that was waiting for a GPU, neither a retried job nor a retried future ran in 60 s.

**Cause.** [T96's fix](bug-t96-retry-reads-an-unfinished-write.md) made a retry wait for every unfinished write of its process.

**Fix.** A future now waits only for the writes that its pickles name. For a job it is **open**. Its recipes could be fetched and searched, but a task that works out a path is stopped only by a list in the graph's preamble, which workers and executors keep. Until a retry can replace that list, not waiting would bring T96's wrong answer back.

**Cost.** None.

**Test.** `test_a_futures_retry_does_not_wait_for_an_unrelated_write`. `tests/bugs/writers/retry_waits_for_an_unrelated_write.py` is expected to fail.
