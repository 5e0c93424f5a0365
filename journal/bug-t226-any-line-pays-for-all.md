# T226: a later line stands for those that were skipped

**Found by** an independent tester.

**How it showed.** A task appended `a`, `b` and `c` to an old file, noted each on a server, and was killed before the last. The file then had only `c`, and nothing was raised. This is what [T222's fix](bug-t222-old-files-are-not-owed.md) left.

**Cause,** by reading. The debt for an old file has no bytes to compare, as a new file's has, so any write pays it.

**In 2cd11efb.** Right.

**Fixed.** It raises: the debt has the bytes to compare.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
