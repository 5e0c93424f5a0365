# A loop of `persist(wait=False)` started a thread for each step

**Found by:** An independent tester, as a lead.

**How it showed.** With a slow first step, 200 steps on a frame left the client with 203 threads.

**Cause.** A dropped frame is digested before it is freed ([H29](bug-h29-persisting-a-part-digests-the-whole.md)). A thread waited for each such graph, since one may wait for a partition that is still being made.

**Fix.** One thread submits those graphs and waits for none. Their results are taken when a name is worked out (`graph/dask/serial_names.py`). The same loop has 3 threads.

**Test.** `test_a_loop_of_persists_that_do_not_wait_starts_no_thread_for_each`.

**Cost.** None that we know of.
