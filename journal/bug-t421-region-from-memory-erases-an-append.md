# T421: a region write from memory erases a colleague's append

**Found by** an independent tester.

**How it showed.** Both calls returned, with no fault, and the appended steps held NaN.

**Cause.** `to_zarr` took a turn for an instant, let xarray open the arrays with none, and wrote in a second turn. An append came between. The handle had the old shape, so Zarr took the region for all of the last chunk, and padded it. `region="auto"` was resolved in the same gap.

**Fix.** The call has one turn from before the store is opened, which it keeps until its graph has its own. See [the design](a-write-ends-with-its-call.md).

**Cost.** Region writes from memory to one array now open their stores in turn too. A lazy region's call makes a fence beside the store.

**Test.** `test_nobody_comes_between_a_regions_look_and_its_write` in `tests/faults/test_ended_writes.py`.
