# H26: a write waits beside an idle slot

**Found by:** An independent tester.

**How it showed.** On four slots, one user ran three long `at_most_once` tasks. Another's small `to_zarr` did not start until one of them ended.

**Cause.** The fix of [H9](bug-h9-unstoppable-tasks-fill-all-slots.md) keeps the last slot from any task that could not be ended, and a write that has never been timed counts as long. The promise that nobody waits over 10 s for a slot here meets the promise that such tasks never fill every slot.

**Fix.** Open. Giving the write that slot would bring H9 back, which stops everybody and not only writers. The fix left to try is to let a repeatable write be preempted.

**Test.** `tests/bugs/liveness/writer_starves_beside_an_idle_slot.py`, expected to fail.

**Cost.** None that we know of.
