# K6: a reader did not wait for its client's earlier write

**Found by:** The documents admitted it.

**How it showed.** After `client.submit` of a store, a sum of the same array gave the fill value.

**Cause.** Only writers were ordered.

**Fix.** While a process has writing graphs under way, each new graph is searched for Zarr arrays and for text that names their targets, and waits if it finds one. Dask's and xarray's lazy readers wait before they list or open anything. A target that the same graph writes is not covered.

**Test.** In `tests/faults/test_turns.py`: `test_a_graph_that_reads_waits_for_its_clients_write_to_zarr` and the two after it.

**Cost.** A walk over the graph's objects, only while writes are under way. Such a reader can no longer watch a write's progress.

## Two gaps

An independent tester found both, with no fault.

- **A write with `partition_on` claimed only made-up names at the top of its data set.** So a read of one partition's folder gave old rows, and an overwrite of that folder was undone by the earlier write. It now claims the whole data set, and a reader waits for a claim above what it reads. Such writes to one data set no longer run at once.
- **`open_datatree` and `open_rasterio` did not wait, though their graphs did.** That gave the old coordinates with the new values. They wait now, as do `open_groups` and Iris's loaders. `read_parquet` no longer takes a path on its `filesystem=` for a local one.

**Tests.** `partition_folders_take_no_turns.py` and `lazy_readers_mix_old_coordinates_with_new_data.py` in `tests/bugs/writers/`.

## Calls, other clusters, and what is left

- **A future's call** is searched as a graph is. It is held back like one that waits for an input, so `submit` returns at once.
- **Other clusters** look for fences in the folders above what they write, and a write with `partition_on` looks in its partitions' folders.
- **A netCDF file that is opened without `chunks`** during the write is the previous one. A graph that reads it afterwards is refused.
- **`load_dataset` and its likes** wait until a worker has put the new file in place, or its graph has ended. Waiting for the whole graph hung `test_a_file_does_not_wait_for_another`, which rightly reads one finished file while another is held up. So they can no longer read the previous file meanwhile.

We tried making every graph wait for every write, and a write that waited for a later graph's work then never ended.

**Tests.** The last ones in `tests/faults/test_turns.py`.

## Links, and lists of files

An independent tester's graphs read old rows through a link called `latest`, and by paths in a pandas column or a NumPy array. Text was passed over unless it ended as a target does, and the collector does not see into arrays. Now text is resolved if there is a link on its way, and arrays of up to 10,000 items are read. Longer ones are still passed over.

**Test.** `tests/bugs/writers/reader_through_a_link_does_not_wait.py`.

**Cost.** Only while writes are under way: one look at the disk for each path in a graph whose folder exists, and a listing of the working folder.

## The rule that closed the rest

- **In the client, libraries' readers wait.** That replaced the refusal of a file that was opened too early, and the separate wait of `load_dataset`.
- **In a task, a read that the client could not see is refused** (`executor/early_reads.py`). Each graph carries the targets that were unfinished when it was made, and a target's fence shows whether it still is. The task fails even if it catches the error, since readers take errors for absence. It does not wait: such readers could fill the slots that the write needs.

**A limit.** The script's own `open`, its listings and other programs do not wait. `submit` is asynchronous by request, and looking at its folder meanwhile is right code, which would hang if the write awaited anything from the script. Nothing tells that from a mistaken read, and another program's reads cannot be seen at all. `netCDF4.Dataset` in the client does not wait either. That could be done, but only by replacing a class that the user holds.

**What it broke.** A script can no longer watch its own write by indexing the array, as T9's did. Zarr's asynchronous interface does not wait, since that would stop its loop.

**Right programs that are refused.** A task that works out the path of a finished file of an unfinished graph, or of another region of its array, or that polls for it. On remote storage, which has no fence, that holds even once the write has ended, if it had not when the task was submitted.

**Test.** `tests/client/test_early_reads.py`.

**Cost.** None unless a write is under way. Then a `realpath` for each file that a task opens.
