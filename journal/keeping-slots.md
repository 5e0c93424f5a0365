# Keeping slots: why a graph got less than its share

[K15](bug-k15-turns-and-hung-checkpoint-storage.md) was known as three bad seeds of 160 and a chaos run that missed its bound now and then. Then an independent tester showed it with no fault: a stencil of 100,000 instant tasks took 2 s alone, and 31 to 46 s beside one user whose tasks take 1 s.

It had four causes. The first two were found with a matrix of shapes and rivals in the simulator, and the others by printing who held each slot in the bad seeds.

| Cause | Fix |
|---|---|
| A deep graph has nothing ready for a moment after each block, and a long task took the slot in each gap | `policy/seats.py` keeps the slot for 20 ms and two round trips |
| One long run filled its worker's whole window, so the quick graph's blocks had one task each | `windows.left_for`: others' long runs count for a slot's part each, and never for all |
| A run of 3,000 s kept a whole slot, where its user's share was 0.4 or 0.8 (seeds 66 and 76) | `interrupting._lend_beside_debtors` lends a slot beside it |
| A user's graph of 4 s tasks was forgiven its debt every 10 s, and then took a whole worker again (seed 69) | Only what came of wrong estimates is forgiven. Otherwise it gets one task out of turn |

## What it gained

Seconds in the simulator, for 16,000 tasks of 0.4 ms (3,000 for the chain) on four workers of one slot, beside one user. An exactly fair share gives 3.2 s, and 1.2 for the chain.

| The other's tasks take | 0.02 s | 0.1 s | 1 s | 5 s |
|---|---|---|---|---|
| Stencil: before; after | 3.3; 3.3 | 3.8; 3.4 | 10.7; 5.6 | 20.0; 5.0 |
| 160 chains | 3.4; 3.4 | 8.6; 3.3 | 9.9; 5.6 | 15.0; 10.0 |
| One chain | 4.0; 4.0 | over 60; 1.4 | over 60; 3.0 | over 60; 8.0 |

All of that gain is from the first two fixes, which were measured together. The other two act only after 10 s. With them the worst of the 160 seeds takes 0.80 of its bound, where it took 1.47.

On real processes, on a busy machine, the tester's stencil took 4.0 s beside tasks of 1 s and 8.7 s beside tasks of 5 s, and its chains 3.2 and 7.7 s. Each was run once.

## What failed

- **A first sketch** held any worker that the graph had ever used, while the graph was served anywhere. By reading, a single chain would have kept them all idle. So a seat is for one worker, and for as many slots as its last block could fill.
- **Billing only the gaps** let a graph that mostly waits for round trips keep 87% of a slot, since its runs were nearly always on their way. A seat that has kept somebody out is now billed for all the time that its runs did not fill. The rival then had 60%.
- **A seat that lasted as long as any run** kept a second slot empty for seconds. The soak found that, at seed 480.
- **Lending at first made two seeds worse,** 66 from 1.47 to 1.93 and 6 from 0.76 to 1.67. Serving a guest moved the front of the fair queue, which brought every other user up to the guest's clock, so they shared turns and not time. Work in an extra slot no longer moves the front. One guest also kept the whole extra slot (1.09), so the loan passes on.
- **Letting every starved graph go first** left a graph without debts no turn at all (seed 115: over 3). A debtor now waits ten of its tasks' lengths, up to 25 s.
- **Forgiving nothing** failed `test_debts.py`: a graph whose first run paid for imports had one task each 25 s.

The earlier note on K15 rejected lending, since it "would give nobody more time". That was wrong: the kernel takes the guest's time from the long run, which is the one that is over its share. But the simulators' processors are free, so they overstate the gain. On a worker of one core the guest has half a slot.

## An old log must still replay

A scheduler that was killed leaves a log, which replays only if every step decides as it did. 0.3.0's fixture did not, with seats. So `Pool.has_seats` is off while such a log is replayed. The two fixes that act after 10 s are not switched: a log in which they would act is refused untouched, until the old release has been started and stopped. Every change of policy meets this, so replay should come to depend on safety alone.

## What is left

- A block can still be queued behind a long run that has just begun. That is most of the 10 s beside tasks of 5 s.
- Tasks shorter than a window (40 ms) are not kept out. A worker's lanes took turns by batch and not by time, which [has been mended](why-chaos-missed-its-bound.md).
- This adds two mechanisms to the many that share slots. One rule of slots for each user, which workers honour, should replace them all.

## Chaos still missed its bound once

With all of this, a run of CI on a crowded machine failed chaos again: two jobs of large graphs ended 80 and 73 s after the last fault. Everything took about a third more processor time than on an idle machine. The scheduler's log was replayed.

- Their user had some twenty small graphs going, and ran on about five of twelve slots. The rest went to other users, and presumably to starting executors. Each large graph had about a tenth of its user's time once it was under way, which is over an even share. So this was not the cause above.
- Each needs about 20 s of slots there, which the check counts as none.
- The first 20 s went to a wrong estimate. A first task paid for its executor's imports (343 ms for 0.2), each report only halves the estimate, and until then a block has one or two tasks, each of which waits its turn behind twenty graphs. `profile.learn` also reads a report backwards, so a batch's first run counts most. This is not mended: executors should report their start apart from a task's time.

The earlier failure's seed fixes its graphs and not its timing, and its log was not kept, so it could not be replayed.

## And again on an idle machine

The next run missed it with nothing else on the machine: a job of two large graphs in a row took 77 s. Its log showed each graph's rate rising with its age, from 1,000 tasks a second to 4,000. Their user kept about nineteen small graphs going, and a graph weighed as one of those for its first 10 s, and gained one weight in each further 10 (H90's fix). The second graph began again from nothing.

So the guess that the lost slots between blocks were what failed chaos was wrong, or not the whole of it. A graph's size says from the start that it is no newcomer. One of 10,000 tasks now weighs as much as its user's newcomers together, and does not count among them. With one small graph at a time nothing changes.

Sharing a user's slots among their clients first would be the plainer rule, but would not help a large graph beside its own script's stream. **Cost:** a stream of small graphs has half of its user's slots beside one large graph, and a third beside two.

Two runs of chaos side by side then had worst recoveries of 37 and 28 s, and no job missed the bound. In one of them a frozen worker was ended by SIGHUP, in the very second in which the shell that had started the run exited, which the checker rightly reported.
