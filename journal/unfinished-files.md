# What is left of recording and undoing files

[The design](kernel-records-what-a-run-wrote.md) is built. It has never been through all of CI, and no independent tester has tried it.

## Tests

TESTS

## Targets that are missed or not shown

- The source is about 2,200 lines longer, where it was to be 1,500 shorter.
- The rules are a pure core whose log replays, but the main simulator does not drive them. Two seeded models do: `test_begun_core.py` and `test_change_logs.py`.
TARGETS

## Programs that were right, and now raise

- N147: tasks that open one HDF5 file with mode `a`, under a name from `getpid` at a module's top, fail on its lock. The image gives them all the script's name, and an update takes no turn.
  A turn that lasts only while `h5py` has the file open for writing would mend that. It must not deadlock with xarray's own locks.
- The others are [the design's price](kernel-records-what-a-run-wrote.md#the-price).
