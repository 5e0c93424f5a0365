# T49: a power cut lost stores to Icechunk, a `ZipStore` or an open handle

**Found by:** A developer, who followed a lead from the fix of [T39](bug-t39-unsynced-writes-of-the-client.md).

**How it showed.** After `to_icechunk` and `commit` had returned, the repository had no array. A `ZipStore`, an HDF5 file that the caller had opened and a `memmap` could not be read at all.

**Cause.** These were left to their libraries, none of which syncs.

**Fix.** A process syncs Icechunk's new chunks before their session leaves it or is committed, and then the commit's own files (`icechunk_files.py`). An open handle is flushed and synced before its job is done. An archive that a graph has written is synced as it closes, since it cannot be read before that.

Icechunk has no interface for a session's folder or its chunks' names, so they are read from its pickle. The tests would show a release that changed that. Within `commit`, Icechunk moves the branch before anything can be synced, so a power cut during that call is as it would be without Tidegraph.

**Test.** `tests/bugs/writers/power_cut_loses_icechunk_and_zip_stores.py`, and `test_workers_sync_icechunks_chunks` in `tests/faults/test_lasting_writes.py`.

**Cost.** One to two milliseconds for each of Icechunk's chunks: 6,000 tiny ones took 20 s and not 16 s, and 2,000 took 8.4 s and not 4.4 s, on a busy machine.
