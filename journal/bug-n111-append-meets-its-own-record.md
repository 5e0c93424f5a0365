# N111: a sound Zarr append is refused by its own record

**Found by** an independent tester. An append whose tasks share a chunk or shard raises `UnfilledError` about itself: on S3, or locally if its graph also updates any Zarr array in place. Daily lazy appends that are computed together are enough. So does the region write that the error advises.

**Cause.** `zarr_cells.join_fringes` reads the cell before it writes it, and `unfilled.select` takes that for a read of data. The only exemption is for local folders, in a graph with `claims.appends`.

**Fix.** That read is exempt, since it only puts back what it does not change.

**Cost.** None.

**Test.** `tests/bugs/writers/append_is_refused_by_its_own_record.py`.
