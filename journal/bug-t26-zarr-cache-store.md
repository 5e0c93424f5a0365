# T26: updates through Zarr's `CacheStore` were lost

**Found by:** An independent tester.

**How it showed.** Three updates in place each returned, and only one was on disk.

**Cause.** Workers wrote through copies of the cache, so the client's kept the old chunks, and sent them with the next graph.

**Fix.** The client makes the stores to such an array.

**Test.** In `tests/client/test_zarr_sources.py`: `test_a_cache_is_not_stale_after_a_write_through_it`.

**Cost.** The data passes through the client, and the job cannot be detached.
