# H41: many small jobs swing the shares

**Found by:** An independent tester.

**How it showed.** Of two equal users on eight machines, one had forty jobs of four 8 s tasks. Over the worst 30 s one of them had 0.6 slots, and in other runs none at all for 22 s.

**Cause.** A graph that has not been timed is billed next to nothing until its tasks end, and each new graph starts so. See [debts](debts.md). And a worker topped up its queue from its own users' graphs however deep their debt, which moved the front of the queue and so erased everybody else's credit.

**Fix.** A user's untimed graphs are served last once their untimed runs, if those are of several graphs, fill that user's share, for 10 s at most. No queue is topped up for a debtor while somebody else ranks higher (`policy/crews.py`). Either change alone made it worse: the first left that user with seven slots for good, and the second gave swings of 30 s. At first a graph's own runs did not count, so that one more job could go on top of a full share, and a run of the script had under 2.5 slots of 4. In the simulator that case now has 3.3, where it had 2.4 to 3.4.

**Test.** `tests/sim/test_sharing_slots.py` has that case, and `tests/bugs/core/many_jobs_swing_the_shares.py` shows it on real processes, where it varies. **Still open:** with jobs of one task beside tasks of 2 s, or on sixteen machines, a share is still out by up to 1.5 machines. The first of those is expected to fail. Before this last change, an independent tester saw a user with twenty large jobs go 23 s without a slot, and the simulator still shows 15 s. Holding back slow graphs that have been timed as well, at a machine over the share, brought all six cases that were tried within 1.2. It was not kept, since it would give a user with one graph all the slots that a capped user leaves.

**Cost.** On a shared cluster, a new graph can wait up to 10 s behind other users' work, if its user's share is full of other new graphs.
