# T36: a lazy netCDF save filled another writer's file

**Found by:** An independent tester.

**How it showed.** The file had one analyst's dates and the other's values. Two lazy saves that were both abandoned lost the old file.

**Cause.** Any change at the path was taken to mean that the skeleton had been filled or added to.

**Fix.** A notice beside the file says that it is a skeleton, and whose. A save that replaces it takes that notice, and first puts the previous file back. The first save is then refused, as it is if the path has another inode that no append accounts for. A lazy append to another process's skeleton is refused, as under HDF5's lock. A program that has no client, and rewrites the file in place, still cannot be told from one that fills it by hand.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_lazy_save_does_not_fill_anothers_file` and the one after it.

**Cost.** A small hidden file, and a sync of its folder, for each lazy save.
