# T2: a finished netCDF file was undone when the script ended

**Found by:** An independent tester.

**How it showed.** A file saved with `compute=False`, whose data was all in memory, was replaced by the old one at exit, or deleted.

**Cause.** Whatever such a call left was taken for a skeleton until a graph stored into it, and no graph ever did.

**Fix.** A file is a skeleton only if the call was seen to leave a store of some data to it. Any other is closed, synced and left. The reverse mistake is mended too: a skeleton that the client had half filled when it died was taken for a result.

**Test.** In `tests/client/test_previous_files.py`: `test_a_file_that_needed_no_graph_is_not_undone` and `test_a_client_that_dies_as_it_fills_a_skeleton_leaves_the_previous_file`.

**Cost.** `dask.array.store` is wrapped while a client is open.
