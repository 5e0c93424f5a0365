# J62: one `result(timeout)` that ran out got a saved future thrown away later

**Found by:** An independent tester.

**How it showed.** A user tried a drained future once, while there was no worker. Later only a small worker was there for 33 s, with nobody waiting, and the intact pack was written off.

**Cause.** Since the fix of J57, a value counted as asked for until it was restored or given up.

**Fix.** It counts so only while its client keeps asking (`safety/storage.py`).

**Test.** `tests/bugs/core/expired_wait_counts_as_asking.py`.

**Cost.** None that we know of.
