# H38: with more users than slots, one got nothing

**Found by:** An independent tester.

**How it showed.** Four users had one long task each on four slots. A fifth, of twelve times their weight, never got a slot.

**Cause.** Nobody with just one slot counted as over their share.

**Fix.** If nobody else is over theirs, a user whose share is less than a slot loses their only run, the lightest user first. That happens once at most to each task, so that it still ends. It is never done for a lighter user, as an independent tester showed that it was at first. Nor is it done for an equal user's graph that has itself lost a run, or one newcomer would restart everybody's tasks in turn.

In those cases the user is now lent an extra slot, as in [K15](bug-k15-turns-and-hung-checkpoint-storage.md).

**Test.** `tests/bugs/core/more_users_than_slots.py` and `light_user_takes_a_heavy_users_only_slot.py`.

**Cost.** The work of the runs that are ended.
