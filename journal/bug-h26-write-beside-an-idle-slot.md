# H26: a write waits beside an idle slot

**Found by:** An independent tester.

**How it showed.** On four slots, one user ran three long `at_most_once` tasks. Another's small `to_zarr` did not start until one of them ended.

**Cause.** The fix of [H9](bug-h9-unstoppable-tasks-fill-all-slots.md) keeps the last slot from any task that could not be ended, and a write that has never been timed counts as long.

**Fix.** Open: no fix can keep every promise. Here the write must wait, or else such tasks fill every slot. A fix was built that gave it the slot, and killed it if it lasted 10 s and somebody else needed that. It passed the script, but an independent tester saw that it broke two other promises: that writers never fill all slots, and are never killed for fairness. So it was undone. Waiting loses no data.

**Test.** `tests/bugs/liveness/writer_starves_beside_an_idle_slot.py`, expected to fail.

**Cost.** None that we know of.
