# A large graph of quick tasks in a crowd

[The default chaos run failed promise 4](audit-of-the-third-round.md#promise-4-on-a-saturated-cluster): among some 55 small graphs, one of
100,000 empty tasks took over 60 s. It is billed about 5 s, and a fair share of 43 slots is nearly one. Two rules were wrong.

## What it waited for

The short run of seed 8 did not show it on 18 cores, where such graphs took 12 to 24 s. On six they took 23 to 48 s.
The scheduler's log of that run was replayed, counting every turn and every change to a clock in 20 s of the loaded phase.

**The floor of the fair queue ran ahead of those who waited.** It rose with every block that was given out, by the block's estimate
over the number of runnable graphs. That is the very rate at which clocks rise, at best, and estimates run high: a quarter of all
that was billed was guesses for unmeasured graphs, whose refunds did not lower the floor. So a queue stood below it, of 4 graphs at the median
and 14 a tenth of the time. Each was brought up at its turn, whether that lasted 3 ms or 160. The large graphs lost a third of their due.

The floor now stands still while one whom it has passed is served. Newcomers still raise it, [or they would starve the rest](chaos.md#newcomers-starved-older-graphs).
Users' clocks follow the same rule.

**The cap on runs closed windows that were empty.** While small graphs come among large ones, [a cluster has 3,000 runs in flight](scheduler-speed.md#small-graphs-beside-a-fast-one),
so that a small graph's reports do not queue behind a flood. That is 70 to a slot, or 2 ms of these tasks, and a round trip took 50 ms.
A worker with such a block had no room for any other, and slots had nothing assigned for 27% of the time. Yet there was no flood:
the large graphs finished some 10,000 tasks a second. The lower cap now applies only above 30,000 a second, which is looked at four times a second.

## Options

Each row is one run of `python -m chaos run --seconds 100 --faults 1 --restarts 0 --seed 8` on six cores, and every run passed. The columns
are the first four large jobs of the loaded phase, in seconds. The first two begin together with the crowd, and the third is two large graphs side by side.

| | Plain | Writing | Persisted | Writing | Slots in tasks | Small graphs' p99 in `benchmarks latency`, ms |
|---|---|---|---|---|---|---|
| Before | 23 | 29 | 39 | 48 | 15.6 | 141 |
| The floor waits | 18 | 23 | 26 | 51 | 15.0 | |
| ... and slow tasks may fill a window whose runs are used up | 14 | 16 | 30 | 44 | 19.4 | |
| The floor waits, and there is no lower cap | 12 | 21 | 20 | 38 | 19.9 | 200 |
| ... and slow tasks may fill the window | 14 | 20 | 19 | 38 | | |
| The floor waits, and the lower cap is for floods (**chosen**) | 15 | 24 | 25 | 50 | | 124, 159 |

The last row ran beside other tests, on the same machine. Its cap was lifted in 91% of the steps, so the fourth row is the better guide to it.
Letting slow tasks fill the window added a rule, and nothing once the cap was lifted. Deleting the lower cap would have been simplest,
but spent half the margin of a target of 250 ms.

On 18 cores, the loaded phase's plain graphs took 6 to 9 s against 13 before, and those that write took 9 to 17 s against 13 to 19.
In `benchmarks fairness` the shares are 24.8, 25.6 and 49.6%, as they were. In `tests/scheduler/test_crowds.py`, the large graph is billed 3 s of work
while each rival's place gets 24.7 s before, 6.3 s with only the floor mended, 7.2 s with only the cap, and 4.3 s with both.

## Wrong guesses

- **That the front jumps to a leader's clock.** Every graph was near the floor, 8 s behind the front, and none came near leading.
- **That inflated estimates were the cause.** They are real, and a tenth of the blocks have a task or two. But they are refunded, and the median block was at the cap. `profile.learn` is unchanged.
- **That the floor was the whole cause.** With it mended, each graph had its share of only 15 busy slots.

## What is left

**A writing graph has little margin on six cores.** Each of its 200 writes asks for `current_task()`, which pulls a block of keys from
the scheduler. In two graphs of three, those runs took 43 and 61 ms at the median, and 10 and 14 s in all, which is over half of the graph's bill. At a fair share of under half a slot, that is 25 s.
The pull is the likely cost, but was not timed apart.

**Futures.** The audit's seed 102 was run once before and once after, on six cores. Its faults differ from run to run. The slowest map took 54 s before
and 32 s after, and promise 4 held in both. Both runs failed another rule:

- In both, a large random value was lost, and came out differently. Its own future fails with an error that names it, which chaos excuses.
  A call that read it failed with `GraphLost`, which chaos does not. [Now it gets that error too](futures.md#the-error-of-a-lost-input).
- In the second, a detached job that had failed was collected and cancelled, but its record and 64 kB of spool stayed, to wait for its hour to end.
  The core heard `Close` only for a graph that it still had, or for a failure kept for an attached client. Now any client of the job's user frees a failed one by it.
  `tidegraph cancel` still leaves the record, as it does of a job that it ends, so that the owner can learn what happened.
- In the second, a frozen scheduler and a frozen worker died of `SIGHUP`. The run had been started in the background of a shell that then exited,
  which hangs up on stopped processes.

With the first two mended, one run of seed 102 passed: 989 submissions under 74 faults, with nothing left behind. Three jobs of large random calls failed in it, each naming its draw.

Two neighbours of the second are open:

- Once another client has attached to a detached job that is still running, the first one's `job.cancel()` returned True and stopped nothing, since the core takes `Close` only from the latest. It now attaches again first.
- Chaos ends a killed client's detached jobs as `tidegraph cancel` does, and cannot see those that have failed. Both keep their spools, which it would report as left behind. That is from reading, and no run has shown it.

## The whole default run

Seed 1 on ab4bba3, on 24 cores: 30 minutes, 726 faults and 20,999 submissions. **Promise 4 held,** with a worst recovery of 35.7 s, where it had been 95. All 18,134 answers were right.

**It failed another rule, twice.** A large persisted graph lost a random value, which came out differently, so the graph had to fail. Its error named the persisted
output, and chaos wants the random task. The guarantees admitted that, but the scheduler had seen which value changed first, and that is the one that the analyst must seed.
So the rule stands, and a rollback now remembers where it began. `test_a_persisted_value_that_changes_names_the_random_task_behind_it` failed before.

**Repeated on 2990a36, it passed:** 669 faults, 26 of them kills of the scheduler, and 16,404 right answers. The worst recovery was 40.5 s.
Allow 50 minutes: judging takes 16, nearly all on replaying the scheduler's log in one process.

## A map that took 61 s

A short run of seed 1 failed promise 4b for a `map` that was "never accepted". That was only a label: the workload records no id. It now reads "no id recorded".
By the scheduler's log, the graph arrived 0.6 s after the call, and finished calls in every 10 s until its end.

| In the 61 s | |
|---|---|
| Slots, and ready tasks | 8, and 12,000 to 18,000 until the last seconds |
| Its 2,964 calls | 10.9 s on slots. The check allows for their pauses alone, which are 3.2 s |
| Its slot time in each whole 10 s | 1.3 to 1.8 s |
| That of the other long graphs | 1.3 to 2.3 s, mostly near 1.9 |

So nothing was stuck. It had a sixth of a slot, a little under its rivals' fifth, and at theirs would have taken 57 s. That is waiting for a turn, which the promise counts as compute and the check does not (K15).
The check is unchanged, and the run stays a failure.
