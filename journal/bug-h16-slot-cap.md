# H16: a cap below a worker's slots gave one task a round trip

**Found by:** An independent tester.

**How it showed.** A user was capped at one slot, on a worker of two. Of 150,000 trivial tasks, under half had ended after 75 s.

**Cause.** A worker filled every slot with whatever it was given, so the scheduler could keep to the cap only by giving it no more runs than that.

**Fix.** Each `Assign` says how many slots its user may fill on that worker, which keeps to that. So brief tasks can queue there. A queue that stops moving is taken back within a tick or two, and the simulator checks both ends.

At first that queue counted as filling the whole worker, so that others got one slot of five. An independent tester found it. Others now see only the slots that it may fill (`windows.load_of`).

**Test.** `tests/sim/test_sharing_slots.py`, and `tests/bugs/liveness/slot_cap_makes_small_tasks_crawl.py`, which now takes 8 s.

**Cost.** `Assign` has two more fields.
