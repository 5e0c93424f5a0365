# T105: a graph that writes one region reads another that is unfinished

**Found by** an independent tester. Year two was made from year one of the same array while that was being written, and was stored as NaN.

**Cause.** All that a graph writes was taken out of what it reads, and left to its turn. But regions that do not meet have their turns together.

**Fix.** An array that the graph also reads, or whose store it names in text, is waited for. Its retry waits too.

**Cost.** One process's regions that read their own array run one after another.

**Test.** `tests/bugs/writers/region_writer_reads_an_unfinished_region.py`.
