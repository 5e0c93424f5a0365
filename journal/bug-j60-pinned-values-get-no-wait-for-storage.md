# J60: a pinned value that a drain had saved got no wait for storage

**Found by:** An independent tester.

**How it showed.** Both workers drained under a `persist(wait=False)` that had been read. The next joined 3 s before the mount. The unseeded value behind the output was drawn again, and the graph failed.

**Cause.** A drain saves every pinned value, but the fix of J42 waited only for outputs and `at_most_once` results.

**Fix.** Whatever is pinned is waited for too (`safety/storage.py`).

**Test.** `tests/bugs/core/guarded_value_gets_no_wait_for_a_mount.py`.

**Cost.** Such a value whose pack really is damaged is made again 30 s later.
