# H41: many small jobs swing the shares

**Found by:** An independent tester.

**How it showed.** Of two equal users on eight machines, one had forty jobs of four 8 s tasks. Over the worst 30 s one of them had 0.6 slots, and in other runs none at all for 22 s.

**Cause.** A graph that has not been timed is billed next to nothing until its tasks end, and each new graph starts so. See [debts](debts.md). And a worker topped up its queue from its own users' graphs however deep their debt, which moved the front of the queue and so erased everybody else's credit.

**Fix.** While some run has lasted over 2 s, or a graph has not been timed, the slots that a user holds on other workers count before their clock (`_handicaps` in `policy/crews.py`).
One who is a machine short goes first, and one who has their share goes last. So the users divide the machines among themselves, and stay there. Also, no queue is topped up for a debtor while somebody else ranks higher.

The worst 30 s for one of two equal users, in machines from their share, in the simulator:

| Their tasks; the other's, and how many to a job; machines | 0.5; 8 x 4; 8 | 2; 8 x 1; 8 | 2; 8 x 1; 16 | 1; 20 x 2; 8 | 5; 3 x 2; 8 | 2; 8 x 150; 16 |
|---|---|---|---|---|---|---|
| Untimed graphs last, once a user's untimed runs fill their share (the first fix) | 0.7 | 1.3 | 3.1 | 2.3 | 2.0 | |
| ... and billed by that user's last first task | 0.2 | 1.1 | 1.7 | 1.9 | 1.9 | 3.5 |
| The first fix, and slots before clocks beside long runs | 0.1 | 0.9 | 1.6 | 0.3 | 1.8 | 4.0 |
| Slots before clocks alone | 0.9 | 0.8 | 1.4 | 0.2 | 1.1 | 4.0 |
| **... and of two users who have their shares, one with an untimed graph last; from any new graph on** | 0.1 | 0.4 | 0.5 | 0.2 | 1.1 | 0.9 |

The first fix counted a queued run as a slot, so it gave that user too little. The fourth row failed because a worker that is changing hands counts for both users, so both seemed full, and the unbilled one won.
The 1.1 is a newcomer's first 10 s, behind two tasks of 5 s that each slot already had. No run is stopped for that.
At first a user's trivial call was then queued behind their own task of an hour, which H52's scripts showed. So meanwhile nothing is queued on a worker that has finished nothing for 2 s.

**Test.** `tests/sim/test_sharing_slots.py`, and `tests/bugs/core/many_jobs_swing_the_shares.py` on real processes, where a user had 3.9 slots of 4 at worst.

**Cost.** A pass over the runnable graphs for each worker that is served meanwhile. `sixty-anomalies` with 20,000 tasks took 12.1 s before, as a mean of nine seeds that range over 1.2 s.
It took 12.6 s when every new graph set the rule off. So among over eight users, only one with several graphs does, and it takes 12.3 s.
Nor do graphs that begin together. There the rule acted for 0.1 s, and changed the mean of six seeds by 1%, but it moved `test_many_users`' own seed over its limit. One seed in six is over that limit, with the rule or without.
