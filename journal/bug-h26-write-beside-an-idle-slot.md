# H26: a write waited beside an idle slot

**Found by:** An independent tester.

**How it showed.** On four slots, one user ran three long `at_most_once` tasks. Another's small `to_zarr` did not start until one of them ended.

**Cause.** The fix of [H9](bug-h9-unstoppable-tasks-fill-all-slots.md) kept the last slot from any task that could not be ended, and a write that has never been timed counts as long.

**Fix.** A user with no such task running may start one repeatable write there *on trial*. If it lasts 10 s, another user has no slot, and no other run can be ended, it is killed as a crash would kill it. It is not tried there again. An `at_most_once` task still may not have the last slot, since nothing could free it.

**Test.** `tests/sim/test_sharing_slots.py`, and `tests/bugs/liveness/writer_starves_beside_an_idle_slot.py`.

**Cost.** Such a write may run twice with no fault.
