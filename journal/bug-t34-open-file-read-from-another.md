# T34: an open netCDF file or raster was read from whichever file had its path

**Found by:** An independent tester.

**How it showed.** After the usual write and rename, a lazy array had the old coordinates and the new values. A file that was moved or removed could not be read.

**Cause.** xarray's file manager is pickled as a path, while a serial run reads through its handle. T27 was fixed for h5py alone.

**Fix.** The inode is noted when a file is opened, or when the first client is. If the path leads elsewhere by the time it is sent, it is sent by its present name. If it has none, it is copied through its descriptor to a hidden folder.

**Test.** In `tests/client/test_changed_targets.py`: `test_an_open_file_is_read_whatever_has_its_name`.

**Cost.** A `stat` for each file, and a copy of one that has lost its name. That lasts as long as the client's process, so a detached job that outlives it fails.
