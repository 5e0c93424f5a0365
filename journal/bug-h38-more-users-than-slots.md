# H38: with more users than slots, one got nothing

**Found by:** An independent tester.

**How it showed.** Four users had one long task each on four slots. A fifth, of twelve times their weight, never got a slot.

**Cause.** Nobody with just one slot counted as over their share.

**Fix.** If nobody else is over theirs, a user whose share is less than a slot loses their only run. That happens once at most to each task, so that it still ends, and never for a graph that has itself lost a run, so that one newcomer does not restart everybody's tasks in turn. So a user can still wait, once every running task has been ended once. Ending them again would mean that none ever finished.

**Test.** `tests/bugs/core/more_users_than_slots.py`.

**Cost.** The work of the runs that are ended.
