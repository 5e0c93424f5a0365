# T73: a write in a cache's transaction is replaced by the old contents

**Found by:** An independent tester.

**How it showed.** A file was written in a transaction of `simplecache`, and read back. If news of it had come meanwhile, from a task's `clear_expired_cache` or from a worker's reminder after a restart, the read gave the old contents and the commit uploaded those.

**Cause.** The fixes of [T56](bug-t56-evicted-copies.md) and [T61](bug-t61-clear-cache.md) drop a temporary cache's copy whatever its age, and a write that waits for its commit lives at the copy's name.

**Fix.** A copy is spared while it is open to write, and while it waits in its cache's transaction (`_is_unsent` in `recipes/cached_copies.py`). An open file outside a transaction, and a second append inside one, were lost in the same way.

**Test.** `tests/bugs/writers/pending_write_is_dropped_as_an_old_copy.py`, and `tests/graph/test_cached_copies.py`.

**Cost.** None that is new. `clear_expired_cache` with an age still makes other processes fetch their fresh temporary copies again.
