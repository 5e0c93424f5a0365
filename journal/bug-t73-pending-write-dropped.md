# T73: a write in a cache's transaction is replaced by the old contents (open)

**Found by:** An independent tester.

**How it showed.** A file was written in a transaction of `simplecache`, and read back. If news of it had come meanwhile, from a task's `clear_expired_cache` or from a worker's reminder after a restart, the read gave the old contents and the commit uploaded those.

**Cause.** The fixes of [T56](bug-t56-evicted-copies.md) and [T61](bug-t61-clear-cache.md) drop a temporary cache's copy whatever its age, and a write that waits for its commit lives at the copy's name.

**Fix.** None has been tried, for lack of time. `_drop_if_old` in `recipes/cached_copies.py` should spare a copy that is among its cache's `transaction.files`. Those fixes stay, since the bugs that they mend took only plain use.

**Test.** `tests/bugs/writers/pending_write_is_dropped_as_an_old_copy.py`, which is expected to fail.

**Cost.** None.
