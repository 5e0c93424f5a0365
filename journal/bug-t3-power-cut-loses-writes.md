# T3: a power cut lost the writes of a job that then succeeded

**Found by:** An independent tester.

**How it showed.** A resumed job ended well, with Zarr chunks and CSV files missing or empty.

**Cause.** The scheduler synced its record that a write was done, and nothing synced the write.

**Fix.** A file is synced before its rename, and its folder and any new ones above it afterwards. So are staged pieces and their listings, appends, and HDF and SQLite files. The client syncs the fences, and what the library made before there was a graph: folders, metadata, and xarray's variables in memory.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_every_file_and_name_is_synced_before_the_write_returns`. The bug's script cuts the power of a real file system.

**Cost.** Two syncs for each file or chunk. See [the figures](turns.md#what-it-costs).
