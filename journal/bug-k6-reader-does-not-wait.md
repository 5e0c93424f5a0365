# K6: a reader did not wait for its client's earlier write

**Found by:** The documents admitted it.

**How it showed.** After `client.submit` of a store, a sum of the same array gave the fill value.

**Cause.** Only writers were ordered.

**Fix.** While a process has writing graphs under way, each new graph is searched for Zarr arrays and for text that names their targets, and waits if it finds one. Dask's and xarray's lazy readers wait before they list or open anything. A path that a task works out, a future's call, and a target that the same graph writes are not covered.

**Test.** In `tests/faults/test_turns.py`: `test_a_graph_that_reads_waits_for_its_clients_write_to_zarr` and the two after it.

**Cost.** A walk over the graph's objects, only while writes are under way. Such a reader can no longer watch a write's progress.
