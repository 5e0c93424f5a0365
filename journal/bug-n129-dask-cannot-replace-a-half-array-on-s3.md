# N129: Dask's writers could not mend a half-written remote array

**Found by** an independent tester, in [T149](bug-t149-retries-read-a-half-array-on-s3.md)'s fix. It was never released.

**How it showed.** `to_zarr(overwrite=True)` and `da.store` into such an array raised `UnfinishedFile` every time.

**Cause.** Each of their tasks met the array, and none wrote all of it.

**Fix.** A run that only puts or removes parts of a remote store takes nothing for a result, so does not fail, unless it is the lost run's heir. The record stays for whoever reads.

**Cost.** None that we know of.

**Test.** `tests/bugs/writers/dask_cannot_replace_a_half_array_on_s3.py`. `test_a_half_array_is_refused_until_it_is_mended`.
