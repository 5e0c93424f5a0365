# T4: a full disk replaced a good file with a torn one

**Found by:** An independent tester.

**How it showed.** With h5netcdf or `rio.to_raster` the save returned, and the file was unreadable, or read without error and wrongly.

**Cause.** h5py and GDAL only log a block that they could not flush, and nothing checked the file before the rename.

**Fix.** Every piece is read back and compared. If they differ, as under a lossy encoding, the file is made a second time, and must read the same and leave room on the disk. Where the client writes, it checks that the disk is not full. Skeletons, files and their folders are synced.

The tester also saw a client die on a full disk. A netCDF3 file whose closing fails is freed, and netCDF4 closed it again when it was collected. It is now marked as closed.

**Test.** In `tests/client/test_previous_files.py`: `test_a_file_whose_last_block_could_not_be_flushed_replaces_nothing`, `test_lossy_encodings_are_not_taken_for_damage` and `test_a_netcdf3_file_with_no_room_does_not_crash_the_client`.

**Cost.** The file and its pieces are read once more. A lossy file is written twice, and needs room for that.
