# J60: a pinned value that a drain had saved got no wait for storage

**Found by:** An independent tester.

**How it showed.** Both workers drained under a `persist(wait=False)` that had been read. The next joined 3 s before the mount. The unseeded value behind the output was drawn again, and the graph failed.

**Cause.** A drain saves every pinned value, but the fix of J42 waited only for outputs and `at_most_once` results.

**Fix.** Whatever is pinned is waited for too, once something of its graph has been read (`safety/storage.py`). Without that condition, as another independent tester showed, a repeatable graph waited for as long as the storage was away.

**Test.** `tests/bugs/core/guarded_value_gets_no_wait_for_a_mount.py` and `guarded_value_waits_for_absent_storage.py`.

**Cost.** Such a value whose pack really is damaged is made again 30 s later. While the scheduler knows that the storage is away, it is waited for without limit, as that graph's results are.

**Again.** A third tester read the graph's first result just after the mount came, by when the value had been given up. Now any pinned value gets the 30 s, and only the unlimited wait needs something to have been read. `guarded_value_is_read_after_the_mount.py` shows it.

A fourth found that storage which the scheduler knows to be away gave such a value no time at all. It gets the 30 s then too (`guarded_value_gets_no_wait_while_storage_is_away.py`). If a result of its graph is on that storage too, it is waited for as long as that result is, since the two must match (`--long`).
