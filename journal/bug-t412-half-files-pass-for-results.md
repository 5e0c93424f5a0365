# T412: a half-written file passes for a result

**Found by** an independent tester.

**How it showed.** In a renamed folder, for a program that lists, past two caps, on a moved volume, and with `.tidegraph` in its name.

**Cause.** A rename counted as writing afresh, and only Python's listings were reported. Caps dropped records. A disk was known by its host, and our own names by a substring.

**Fix.** Moving or listing a folder meets what is in it. No cap drops an unfinished file's record. A recent file at the path of an unseen disk's is doubted. Our names are matched whole.

At first a program's opening of a folder counted as listing it, so `tar` and `gzip` were refused for a neighbour's file. The generated programs found that (N540).

**Cost.** Records are bounded only by the files that are open.

**Test.** Four tests under "Half-written files" in `tests/faults/test_repeating.py`, and its scripts by hand.
