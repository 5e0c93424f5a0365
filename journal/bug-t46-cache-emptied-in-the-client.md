# T46: the fix of T41 deleted a cache's other files

**Found by:** An independent tester.

**How it showed.** After a write through a temporary cache, the client's copy of an input had gone, and so had a file that it was still writing.

**Cause.** The client emptied its own cache, as executors do theirs.

**Fix.** It drops only the copies of the files that were written.

**Test.** `tests/bugs/client/cache_write_deletes_cached_inputs.py`.

**Cost.** None that we know of.
