# T115: a failed read of metadata passes for an unchanged layout

**Found by** an independent tester, by reading. With one failed read, a write that was planned for older chunks went into an array that had been made again.

**Cause.** `zarr_layouts.are_current` ignored every error, for the sake of arrays that have only consolidated metadata.

**Fix.** Only an absence is ignored. A passing error is waited out, and any other refuses the write. It costs nothing otherwise.

**Test.** `test_a_write_does_not_go_ahead_if_its_arrays_layout_cannot_be_read`.
