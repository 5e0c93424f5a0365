# V714: a refused read passes for HDF5's trial

**Found by** reading the code.

**How it showed.** A rerun read a large HDF5 file that its lost run had emptied, caught the error, and wrote the file from its defaults.

**Cause.** A read and then `h5py.File(path, "w")` make the same calls as netCDF does when it only overwrites, which is [excused](bug-n607-a-large-output-is-opened-first.md).

**Fix.** Where Python asks h5py, netCDF4, PyTables or Arrow to read, a hook first opens the file in a way that is no trial.

**Cost.** One more `open`, only in a run that has files to watch for.

**Test.** `test_but_not_one_that_its_task_reads_or_else_does_without` in `tests/faults/test_repeating.py`.
