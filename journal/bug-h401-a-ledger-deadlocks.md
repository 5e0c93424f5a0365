# H401: a ledger under a lock deadlocks its tasks

**Found by** an independent tester.

**How it showed.** Two minutes of waiting, and then `ContestedFile`, with no fault.

**Cause.** A turn ended with its lock only if Python had read the file. The first task found it missing, so held it, and the second waited with the lock in hand.

**Fix.** Each change names the locks that its run has, and runs that share one do not wait. That replaced polling for a lock's release. Ending the turn with any lock was rejected: HDF5 locks each output.

**Cost.** A look at the run's descriptors for each file that it holds.

**Test.** `test_tasks_that_write_a_new_file_under_one_lock_do_not_wait` and `test_locks_of_their_own_spare_them_no_turn` in `tests/faults/test_repeating.py`.
