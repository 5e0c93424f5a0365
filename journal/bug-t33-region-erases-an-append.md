# T33: a Zarr region that waited for its turn erased an append

**Found by:** An independent tester.

**How it showed.** Three calls returned in order, and the appended values that shared a chunk with the region were NaN. After a rewrite with another `scale_factor`, the region was ten times too small.

**Cause.** The array was opened before the wait, and tasks padded and encoded chunks by that handle.

**Fix.** `to_zarr` waits for whoever may change its arrays' metadata before it opens them. And once any graph has its turn, each handle is compared with the store. If the array has grown into a chunk that would be padded, the handle gets the new shape and the graph is planned again. Any other change of layout, or of xarray's encoding, is refused.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_region_spares_what_was_appended_after_it_was_opened` and the two after it.

**Cost.** One read of metadata for each array that a graph writes, and a round trip for each region.
