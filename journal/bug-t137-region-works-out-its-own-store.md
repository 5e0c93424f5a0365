# T137: a region's task works out the path of its own store

**Found by** an independent tester. It read another region whose write was unfinished, and stored 1 for 2 with no error.

**Cause.** The search of a graph does not see a path that a task builds. The executor's guard would, but `reads.unfinished` leaves out the arrays that the graph writes, since its stores read their own chunks.

**Fix.** For such an array the guard is given each earlier write's box of cells, and refuses only the chunks inside it. The graph's own cells are outside, or it would have waited for its turn.

**The same mistake elsewhere.** The guard kept one write for each target, so of two unfinished regions it minded only one. It now keeps all.

**Cost.** None.

**Tests.** `test_a_region_is_refused_only_the_unfinished_regions`, and `tests/bugs/writers/region_writer_works_out_an_unfinished_path.py`.
