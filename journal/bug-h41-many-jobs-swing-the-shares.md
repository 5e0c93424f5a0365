# H41: many small jobs swing the shares

**Found by:** An independent tester.

**How it showed.** Of two equal users on eight machines, one had forty jobs of four 8 s tasks. Over the worst 30 s one of them had 0.6 slots, and in other runs none at all for 22 s.

**Cause.** A graph that has not been timed is billed next to nothing until its tasks end, and each new graph starts so. See [debts](debts.md). And a worker topped up its queue from its own users' graphs however deep their debt, which moved the front of the queue and so erased everybody else's credit.

**Fix.** A user's untimed graphs are served last once the untimed runs of their other graphs fill that user's share, for 10 s at most. No queue is topped up for a debtor while somebody else ranks higher (`policy/crews.py`). Either change alone made it worse: the first left that user with seven slots for good, and the second gave swings of 30 s. With both, and [H47](bug-h47-short-tasks-get-one-slot.md)'s billing, the worst 30 s had 3.1 slots of a share of 4.

**Test.** `tests/bugs/core/many_jobs_swing_the_shares.py`, expected to fail. **Still open:** the fix is partial. A later run had just under 2.5 slots over its worst 30 s, and none for 11 s.

**Cost.** On a shared cluster, a new graph can wait up to 10 s behind other users' work, if its user's share is full of other new graphs.
