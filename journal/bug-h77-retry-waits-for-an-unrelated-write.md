# H77: a job's retry waits for an unrelated write

**Found by** an independent tester. Beside a write that was waiting for a GPU, neither a retried job nor a retried future ran in 60 s.

**Cause.** [T96's fix](bug-t96-retry-reads-an-unfinished-write.md) made a retry wait for every unfinished write of its process.

**Fix.** A retry waits only for the writes that its pickles name. A job's are fetched back from the scheduler (`client/sent.py`), and its error is searched too. Another file in a target's folder does not count.

A task that works out a path is stopped only by the list in its graph's preamble, so each retry now sends a new list. The scheduler saves it in front of the preamble, which workers are sent again anyway. The refusal names the path, so the next retry waits.

**Cost.** While its process has unfinished writes, a job's retry fetches its recipes and arguments, until each write is named or has ended.

**Tests.** `test_a_retry_does_not_wait_for_an_unrelated_write`, `test_a_retry_is_refused_a_new_writes_path_that_it_works_out`, and `tests/bugs/writers/retry_waits_for_an_unrelated_write.py`.
