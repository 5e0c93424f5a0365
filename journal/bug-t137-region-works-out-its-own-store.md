# T137: a region's task works out the path of its own store

**Found by** an independent tester. It read another region whose write was unfinished, and stored 1 for 2 with no error.

**Cause.** The search of a graph does not see a path that a task builds. The executor's guard would, but `reads.unfinished` leaves out the arrays that the graph writes, since its stores read their own chunks.

**Fix.** **Open.** No fix has been tried. The guard could be given each earlier write's box of cells, and refuse only reads inside that.

**Cost.** None.

**Test.** `tests/bugs/writers/region_writer_works_out_an_unfinished_path.py` is expected to fail.
