# H96: a turn at a run's file deadlocks with the analyst's lock

**Found by:** An independent tester, in the second fix for V86.

**How it showed.** Tasks noted their start and end in a manifest, under `flock`, in a folder named by their module's time stamp. Two tasks of 3 s stalled for 2 minutes, and one then raised that the other had written over the file.

**Cause.** A turn lasts until the run's end (`executor/scratch_turns.py`), so it outlasts the analyst's lock. The second task waits for the turn with the lock, and the first for the lock with the turn.

**Fix.** A path takes no turn if the run read it first, or writes it while its process has locked a file, other than as HDF5 does. A lock that the kernel does not know of, such as a folder, around a file that is only written still costs waits of 2 minutes.

**Test.** `tests/bugs/analyst/turn_deadlocks_with_the_analysts_lock.py` and `test_a_file_that_was_read_first_or_is_locked_takes_no_turn`.

**Cost.** Once a module has a random id or a time stamp, its executors watch tasks' reads too.
