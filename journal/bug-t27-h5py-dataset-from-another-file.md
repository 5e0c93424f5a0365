# T27: an open HDF5 dataset was read from another file

**Found by:** An independent tester.

**How it showed.** After a change of folder, or once the file had been replaced, tasks read whichever file now had its name.

**Cause.** The dataset was sent as the name that it had been opened by.

**Fix.** It is sent by an absolute path that is checked to lead to the open file. If none does, its values are sent.

**Test.** In `tests/client/test_zarr_sources.py`: `test_an_open_hdf5_file_is_not_taken_for_another_of_its_name`.

**Cost.** A dataset of over 1 GiB whose file was replaced is refused.
