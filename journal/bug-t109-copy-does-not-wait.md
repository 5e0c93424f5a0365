# T109: `to_zarr` copies from a store that is still being written

**Found by** an independent tester. An extract of an unchunked dataset held NaN.

**Cause.** No read waited during `to_zarr`, so that xarray could look at the store that it saves to.

**Fix.** The call first waits for the writers of its variables' sources. After that, only the target's own arrays are exempt.

**Cost.** None, unless a write is under way.

**Test.** `tests/bugs/writers/zarr_copy_does_not_wait_for_its_source.py`.
