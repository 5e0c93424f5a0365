# N19: the fixes of T1 and T18 refused two right uses of Zarr

**Found by:** An independent tester.

**How it showed.** A store whose arrays' metadata is only consolidated was said to be out of sight. A `memory://` array that one task makes arrived read-only in the next.

**Cause.** The check for T1 knew consolidated metadata only for format 2 on remote storage. T18 sends a `memory://` store as a read-only copy.

**Fix.** The first is fixed. The second is fixed in the process that has the store, while its contents are those that were sent: the task gets the store itself.

**Still open.** Elsewhere it is read-only, and fails loudly. We tried a writable copy. One task made the array, the next filled it, and a third opened the URL again and silently read zeros, which is T18. A `MemoryStore` works.

We also looked at taking the store out of its maker's memory when it is sent, so that opening the URL again would fail loudly. The copy would then behave as a `MemoryStore` does, so we ran the test's steps on one of those: the task's write succeeded, and the caller's array still read zeros. That turns an error which names the task into a lost write, so it stays read-only.

**Test.** `tests/bugs/writers/zarr_uses_that_are_now_refused.py`. In `tests/bugs/test_admitted_losses.py`, `test_an_array_in_memory_can_be_filled_after_a_visit_to_the_client` is expected to fail.

**Cost.** None that we know of.
