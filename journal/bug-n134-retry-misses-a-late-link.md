# N134: a retry misses a link among many arguments

**Found by:** Reading the code, and then a test.

**How it showed.** A retried call raised "an earlier graph is still writing", where it should have waited. Its `Path` led there through a link, and came after 6,000 other items.

**Cause.** The search for links read only the first 64 pickles of a piece, and 10,000 steps of each.

**Fix.** It reads them all (`graph/writes/reads.py`). The limits guarded against data that looks like the start of a pickle, so a start must now have its frame too.

**Test.** `test_a_retry_finds_a_linked_path_among_many_arguments`.

**Cost.** While this process has a write under way, a retry reads all of its pickles step by step, in Python.
