# T39: a power cut lost what the client had written of a lazy Zarr save

**Found by:** An independent tester.

**How it showed.** A lazy variable of objects was empty afterwards, and an array behind a `CacheStore` read as zeros.

**Cause.** The client writes both itself, and synced only variables that had no chunks.

**Fix.** It syncs those too, and any local array that its own tasks have stored to. A save that has no lazy data is the library's own. For Icechunk and `ZipStore`, see [T49](bug-t49-unsynced-icechunk-and-archives.md).

**Test.** `tests/bugs/writers/power_cut_loses_text_variable_of_a_zarr_save.py`.

**Cost.** Those syncs.
