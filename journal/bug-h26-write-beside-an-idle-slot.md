# H26: a write waits beside an idle slot

**Found by:** An independent tester.

**How it showed.** On four slots, one user ran three long `at_most_once` tasks. Another's small `to_zarr` did not start until one of them ended.

**Cause.** The fix of [H9](bug-h9-unstoppable-tasks-fill-all-slots.md) keeps the last slot from any task that could not be ended, and a write that has never been timed counts as long.

**Fix.** A user whom the limit has kept from any slot for 10 s is lent an [extra one](unknown-code-has-effects.md), and may have as many such tasks as loans. The worker uses its idle slot if it has one, and the next user is lent another. A worker that has lent half of what it can bear lends none for this, so these tasks still cannot shut everybody out.

Before there were extra slots, a fix was built that gave the write the slot, and killed it if it lasted 10 s and somebody else needed that. It passed the script, but an independent tester saw that it broke two other promises: that writers never fill all slots, and are never killed for fairness. So it was undone. Waiting loses no data.

**Test.** `tests/bugs/liveness/writer_starves_beside_an_idle_slot.py`, and `test_writers_are_served_beside_long_ones_and_leave_room_for_others` in `tests/sim/test_sharing_slots.py`.

**Cost.** While such a write has the last slot, a small job of a third user waits 10 s for an extra one.
