# T71: a power cut during an append to Zarr destroyed the old coordinates

**Found by:** An independent tester.

**How it showed.** On XFS, the coordinate's last chunk and its metadata were empty afterwards, though an earlier job had written them.

**Cause.** The client renames its own files into place, and synced them only once the graph had finished.

**Fix.** A file is synced before its rename if it replaces another, or if `to_zarr` is adding to a store or writing a region of it.

**Test.** `tests/bugs/writers/power_cut_in_an_append_destroys_old_coordinates.py`, and `test_the_client_syncs_a_file_before_it_joins_earlier_data` in `tests/faults/test_lasting_writes.py`.

**Cost.** A sync for each such file, also when all the data is in memory. A new store's chunks are as before.
