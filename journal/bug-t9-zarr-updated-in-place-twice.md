# T9: an update in place of Zarr on S3 was applied twice

**Found by:** An independent tester.

**How it showed.** A worker was killed inside a store of `from_zarr(url) + 1` to the same array. The call returned, and some values had 2 added.

**Cause.** The store was taken to be repeatable, because the graph was not seen to read its target. Remote stores were compared with `==`, which tells a read-only one apart, and only Dask's own getters counted as reads.

**Fix.** Arrays are compared by their normalised address, through caches, prefixes and obstore. Where that cannot settle it (a web address, somebody's own wrapper), arrays that look alike are taken for one. Any function of an array's task that holds a Zarr array, or is given one, counts as a getter (`zarr_reads.py`).

**Test.** In `tests/client/test_zarr_sources.py`: `test_an_update_in_place_is_noticed_by_any_address` and `test_an_update_in_place_is_noticed_with_any_getter`.

**Cost.** A few more stores run at most once, so a death fails their graph.

**After testing the fix.** An independent tester got past it with a single chunk, a delayed reader, and an array that is a global of the script. Tasks of every kind are now sampled, whatever their key, and the globals that the user's own functions and classes name are searched. Shown by `update_in_place_is_still_applied_twice.py`. A task that opens the array by its path is still not noticed.
