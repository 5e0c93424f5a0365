# T8: a netCDF or HDF5 write was undone by another process's

**Found by:** An independent tester.

**How it showed.** A detached append renamed its older copy over a later one. `to_hdf5` replaced a file that another program had open for writing.

**Cause.** These writers took no turn, and a rename goes round HDF5's lock.

**Fix.** The call and the graph both take [turns](turns.md), and the rename goes through the graph's fence. It raises if another program holds the lock, or has changed a file that is being added to.

**Test.** In `tests/faults/test_turns.py`: `test_an_append_to_netcdf_waits_for_a_detached_one` and the two after it.

**Cost.** While a client is open, each save asks the scheduler, even one of data in memory. If the scheduler is away, that one goes ahead after 4 s.
