# N129: Dask's writers cannot replace a half-written remote array

**Found by** an independent tester. It came with T149's fix, and was never released.

**How it shows.** A task that made a Zarr array on S3 is cancelled. `to_zarr(overwrite=True)` of a Dask array then raises `UnfinishedFile` every time, and so does `da.store` into it. Before, only the first try failed.

**Cause.** The trial write, or a chunk's task, meets the record before the array has been replaced, and no error ends that record any more.

**Test.** `tests/bugs/writers/dask_cannot_replace_a_half_array_on_s3.py`.
