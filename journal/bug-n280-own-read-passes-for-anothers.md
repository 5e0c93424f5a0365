# N280: a lost run's own read can pass for another's

**Found by** narrowing [V190](bug-v190-other-contents-unsaid.md), which brought it in.

**How it showed.** A task wrote a script with the time in it, ran it, and was lost. Its rerun raised `DisputedFile`, though nobody else had read the script.

**Cause.** Any newer access time counts as another's, and three kinds of read cannot be kept from setting one:

- `execve` has no flags.
- An NFS server sets the time whatever the client asks, if the read reaches it. This is from reading: no server was tried.
- An unconfined executor has its reads stopped only once a hook sees that it has written, or starts a process. C's `system` on a fresh executor set the time. Ten other ways did not: Python's `open`, NumPy's memmap, netCDF4, h5py, Arrow, two kinds of shell and three kinds of pool.

**In 2cd11efb.** Right, by reading: closed files stayed.

**Test.** `tests/bugs/test_undone_neighbours.py`.
