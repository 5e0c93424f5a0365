# H96: a turn at a run's file deadlocks with the analyst's lock

**Found by:** An independent tester, in the second fix for V86.

**How it showed.** Tasks noted their start and end in a manifest, under `flock`, in a folder named by their module's time stamp. Two tasks of 3 s stalled for 2 minutes, and one then raised that the other had written over the file.

**Cause.** A turn lasts until the run's end (`executor/scratch_turns.py`), so it outlasts the analyst's lock. The second task waits for the turn with the lock, and the first for the lock with the turn.

**Test.** `tests/bugs/analyst/turn_deadlocks_with_the_analysts_lock.py`.
