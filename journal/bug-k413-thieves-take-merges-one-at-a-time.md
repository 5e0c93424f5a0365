# K413: idle workers steal merges one at a time

**Found by:** An independent tester.

**How it showed.** Ten idle workers made the merges of a rechunk five times slower than its holder alone.

**Cause.** A group of merges costs its holders one read for each split, whatever its size. Thefts were priced by bytes, and took one merge each.

**Fix.** `merges.fewest` gives the smallest group that is worth its reads. Thefts and idle workers' first blocks take that many, and the reads count in a theft's price.

**Test.** `tests/sim/test_large_rechunks.py`. The simulator does not charge for the reads, so the test counts the groups.
