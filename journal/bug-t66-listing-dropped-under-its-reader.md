# T66: listing a bucket raised `KeyError` while calls were finishing

**Found by:** A developer, who followed a tester's lead.

**How it showed.** A client listed one folder over and over while a `map` ran. Six of 1,218 rounds raised.

**Cause.** The fix of [T53](bug-t53-stale-listing-after-a-tasks-write.md) drops listings from the client's thread. s3fs, on a thread of its own, sees that it has a listing and then takes it.

**Fix.** They are dropped on the file system's own event loop. If that is held up for 0.2 s, or the file system has none ([T78](bug-t78-zarr-listing-dropped-under-its-reader.md) is about Zarr's), they are dropped as before: an old listing would be worse than this error.

**Test.** `tests/graph/test_listings.py`.

**Cost.** The end of a graph or call waits for that loop, if there are listings to drop.
