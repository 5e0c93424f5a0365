# H41: many small jobs swing the shares

**Found by:** An independent tester.

**How it showed.** Of two equal users on eight machines, one had forty jobs of four 8 s tasks. Over the worst 30 s one of them had 0.6 slots, and in other runs none at all for 22 s.

**Cause.** A graph that has not been timed is billed next to nothing until its tasks end, and each new graph starts so. See [debts](debts.md).

**Fix.** Open. A fix was built that served a user's untimed graphs last once their untimed runs filled that user's share. The first 12 s were then even, and nobody was without a slot for over 3 s. But after 30 s the user with many jobs had seven slots of eight for good, which is worse than taking turns, so it was undone. The likely reason is that serving a debtor at all moves the front of the queue, which erases the others' credit.

**Test.** `tests/bugs/core/many_jobs_swing_the_shares.py`, expected to fail.

**Cost.** None that we know of.
