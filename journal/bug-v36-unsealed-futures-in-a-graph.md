# V36: a future is made again from what its reader has overwritten

**Found by:** An independent tester.

**How it showed.** Calls loaded an array's chunks, and a graph of their futures wrote them back in another order. After the only worker was killed the job succeeded, and some chunks' data was gone.

**Cause.** Submitting a graph waits for its futures, so it may rightly overwrite their sources. But each was sealed only when its own reader was assigned, and until then could come out differently with no error.

**Fix.** The client seals every future that a graph reads before it submits the graph, as `wait` does. A call needs no such thing: all its inputs are sealed when it is assigned.

**Test.** `test_the_futures_that_a_graph_reads_are_sealed_before_it_starts` and `tests/bugs/writers/awaited_futures_are_remade_from_overwritten_data.py`.

**Cost.** Submitting the first graph to read a large future waits for the scheduler's disk, and for the value if it has been lost.
