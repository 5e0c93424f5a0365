# N141: Icechunk 2 cannot be written

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** With Icechunk 2.6.1, which is what an install on Python 3.13 gets, `to_icechunk`, `to_zarr` and `zarr.create_array` raised `AttributeError: 'IcechunkStore' object has no attribute '_for_fork'`. A plain write did so even after the client had closed.

**Promise.** D1 and D7: Icechunk is written as in a serial run. X12: closing the last client restores writers.

**Cause.** `icechunk_files._set` reads a private attribute that Icechunk 2 has dropped, and its hook stays for good. The rest of that module reads Icechunk 1's pickles and folders, and could not be tried with 2. A fix must check that commits are still synced, and that a worker which cannot see the repository still raises.

**Fix.** A store's session says whether it is a fork, in both versions. The file `repo`, which has Icechunk 2's branches and tags, is synced too.

**Cost.** None.

**Test.** `tests/bugs/writers/icechunk_2_cannot_be_written.py`. It shows with the real 2.6.1. Given Icechunk 1, it first takes that attribute from its store.
