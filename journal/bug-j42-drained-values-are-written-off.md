# J42: values that a drain had saved were written off for one bad moment

**Found by:** An independent tester.

**How it showed.** All workers drained to `--checkpoint-dir`. The next joined 3 s before that was mounted, and a confirmed job and a future failed, though their files were intact.

**Cause.** A pack was given up after three tries, with no pause and by one worker. That suited checkpoints, but since J37 a pack can be the last copy of what cannot be made again.

**Fix.** Each try goes to another worker. A persisted or detached result, a future or an `at_most_once` result is tried once a tick, for two leases and nine tries at least (`safety/storage.py`). After that its task runs again, or its graph fails with an error: a worker cannot tell a bare mount point from a deleted folder, and to wait for ever would break promise 4.

**Test.** `tests/bugs/operating/drained_values_are_written_off.py`, also with `--one-worker`.

**Cost.** Such a value whose pack really is damaged is made again 30 s later than before.
