# T18: a `memory://` Zarr store read back as fill values

**Found by:** An independent tester.

**How it showed.** What had just been written read as zeros or NaN.

**Cause.** The client wrote it, and workers looked in their own memory.

**Fix.** Such a store is sent with its contents, read-only. An array in memory that a target of the user's own holds is now written by the client too.

**Test.** In `tests/client/test_zarr_sources.py`: `test_a_store_in_memory_is_read_back` and `test_a_store_in_memory_is_filled_through_an_object_that_holds_it`.

**Cost.** The whole store travels with each array that a graph reads from it, as a `MemoryStore` does.

**After testing the fix.** An independent tester found that planning searched the target once for each chunk, which took minutes. It is now searched once (`store_to_own_target_plans_for_minutes.py`). See N19 too.
