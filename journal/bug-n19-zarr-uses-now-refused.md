# N19: the fixes of T1 and T18 refused two right uses of Zarr

**Found by:** An independent tester.

**How it showed.** A store whose arrays' metadata is only consolidated was said to be out of sight. A `memory://` array that one task makes arrived read-only in the next.

**Cause.** The check for T1 knew consolidated metadata only for format 2 on remote storage. T18 sends a `memory://` store as a read-only copy.

**Fix.** The first is fixed. The second is **open**, and fails loudly: it worked only when both tasks ran in one process, and a writable copy would lose the writes for whoever opens the URL again, which is T18. A `MemoryStore` works.

**Test.** `tests/bugs/writers/zarr_uses_that_are_now_refused.py`, expected to fail.

**Cost.** None that we know of.
