# T17: an Icechunk commit lacked chunks

**Found by:** An independent tester.

**How it showed.** Chunks that two Dask chunks shared read as the fill value. A plain `da.store` to a forked session lost everything.

**Cause.** Icechunk notes a write in the session object that made it. A worker has a copy, and only `store_dask`'s own tasks hand theirs back.

**Fix.** A worker makes a store only if it returns its session, covers its chunks, and the session has not changed that array's chunks before. The client makes the others, as a serial run would. `store_dask` merges its result into the targets' sessions too.

**Test.** In `tests/client/test_zarr_sources.py`: `test_an_icechunk_commit_has_every_chunk`.

**Cost.** Such data passes through the client, and the job cannot be detached. Aligned writes with `to_icechunk` or `store_dask` are as before.

**After testing the fix.** An independent tester found that it brought a new wrong answer: with two arrays of one session, the client wrote one, and the workers' copies of the session brought its old chunks back. Now, if any target of a graph has changes in its session, the client makes every Icechunk store of that graph. Shown by `icechunk_commit_has_the_old_chunks.py`.
