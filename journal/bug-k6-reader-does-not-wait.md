# K6: a reader did not wait for its client's earlier write

**Found by:** The documents admitted it.

**How it showed.** After `client.submit` of a store, a sum of the same array gave the fill value.

**Cause.** Only writers were ordered.

**Fix.** While a process has writing graphs under way, each new graph is searched for Zarr arrays and for text that names their targets, and waits if it finds one. Dask's and xarray's lazy readers wait before they list or open anything. A path that a task works out, a future's call, and a target that the same graph writes are not covered.

**Test.** In `tests/faults/test_turns.py`: `test_a_graph_that_reads_waits_for_its_clients_write_to_zarr` and the two after it.

**Cost.** A walk over the graph's objects, only while writes are under way. Such a reader can no longer watch a write's progress.

## Two gaps

An independent tester found both, with no fault.

- **A write with `partition_on` claimed only made-up names at the top of its data set.** So a read of one partition's folder gave old rows, and an overwrite of that folder was undone by the earlier write. It now claims the whole data set, and a reader waits for a claim above what it reads. Such writes to one data set no longer run at once. Another cluster's write to one partition's folder still does not see the claim.
- **`open_datatree` and `open_rasterio` did not wait, though their graphs did.** That gave the old coordinates with the new values. They wait now, as do `open_groups` and Iris's loaders. `read_parquet` no longer takes a path on its `filesystem=` for a local one.

**Tests.** `partition_folders_take_no_turns.py` and `lazy_readers_mix_old_coordinates_with_new_data.py` in `tests/bugs/writers/`.
