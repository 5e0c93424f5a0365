# Rebuilding the scheduler around a plan

The core is c26701a, tuned in fa38b97. "Old" is the core of 577b56e. Unless it says otherwise, a
figure is one run of `python -m tidegraph.sim.large SCENARIO`, which is deterministic but for the
core's own processor time. It runs the real scheduler core against *modelled* workers and links.
Runs on real processes have [their own entry](runs-of-the-rebuilt-scheduler.md).

## The problem

The old core decided for one task at a time and could not see a graph's shape, so each shape had
earned a mechanism. Two of the consequences were not slowness but failure to finish:

- Checkpoints were chosen value by value, and let go by age and by count. Nothing ensured that
  those alive separated the graph's past from its future, so a loss could run back to the roots.
- Outputs were not protected. Two workers dying in turn remade the same 200 results for ever.

A third was bytes: a reduction's families of roots were dealt to different workers, and its partial
results were then backed up although they were cheap to remake.

## The design

**Safety and policy.** `model/` is data. `safety/` makes every change to a task's state. `policy/`
reads the model and asks for things through `safety/commands.py`, which checks each request. Import
contracts hold the direction, and a test holds that policy assigns to no column.

**A plan.** The client gives each task a *place*: its rank among the tasks of its level, scaled to
16 bits. The slots form a ring that divides the places. The scheduler never looks for shapes, and a
death moves every edge a little rather than one worker's load a lot.

**Blocks.** A worker is given ready tasks, and then, depth first, every reader that waits only for
that worker, up to a window of time. That one rule yields a chain, a subtree or a wedge. Each task
keeps its own assignment number, so the gate and rollback did not have to change.

**Cuts.** At a tick, the frontier may be made a cut: kept, and copied to buddies or to storage. It is
taken when its cost is a small enough share of the work since the last, by Young and Daly's rule. A
cut is let go only once a newer one is safe, and older ones are thinned geometrically.

## Each old mechanism, and what became of it

| Old | Now |
|---|---|
| Assigning ahead along a chain; tips; wedges | A block's growth, in `blocks` |
| Bands, their homes, and dissolving them | The plan's places and the ring, in `affinity` |
| Best holder; following the last input | `affinity.home`: bytes of input, with a bonus for the planned worker |
| Partners of a hot value's readers | Kept, as a case of `affinity.home` |
| Reserved roots; siblings | `stretches`: a run of roots for each worker, cut at the edges of subtrees |
| Holding roots back | Kept, as dealing stretches from the front |
| Stealing; gathering; retracting | One theft of ready tasks, and retraction, which only makes tasks ready again. Gathering is gone |
| Checkpoints by lineage; their pieces, room, retention and expiry | `cuts` |
| Backups by age; mending them | `cuts`. Only the newest is topped up |
| Protect; lapse and revive | Gone. A cut has the outputs in it |
| Pins, and a draining worker's copies | The same two backup columns as cuts use |
| Hot copies; spreading | Kept, as caches that may be dropped |
| Fair queueing; relief of debts | Kept, in `fairness` |
| Passing over late workers | Kept, in `lateness` |
| Tasks that need much memory | Kept, in `blocks` |
| Loop and numpy forms of counting | Kept, in `safety/counting` |
| Gate, sweeps, reviews, parking, rollback | Kept, in `safety` |
| Nothing | Speculation and preemption (`interrupting`), caps (`limits`), `environments`, cuts on [storage](packs.md) |

**The core did not get smaller**, which was an aim. It went from 4,052 lines to about 5,200, with the
last row's features. Its widest class went from 94 fields to 46. Of 81 constants, 43 remain in
`tuning.py` with their reasons, but about 29 more numbers are still named in other modules, some of
them the codes of states.

## Results

| Scenario | Old | New |
|---|---|---|
| `tree4`: partial results moved a worker | 56.7 | 3.4 |
| `tree8` | 441 | 10.8 |
| `outputs-deaths`, against 20.1 s when calm | 88% done at 180 s | 26.1 s |
| `random-deaths`: rerun | 103% | 2.1% |

At full size, with 800 workers and 1.44 million tasks of 100 ms. The later commit has the older cut and
the numbering by level that are described below.

| Over ideal; rerun; peers a worker | 26a64d6 | 445fcf2 |
|---|---|---|
| `stencil` | 1.02; 0; 224 | 1.01; 0; 71 |
| `waves` | 1.03; 0.2%; 432 | 1.03; 0.2%; 349 |
| `heavy`: 1 MB values, ten times the memory | 1.05; 0; 291 | |
| `heavy-waves` | 1.34; **16.4%**; 564 | 1.04; 0.6%; 282 |
| `heavy-random-waves` | stopped: its last task could not fit | 1.78; **62%**; 736 |
| `storage-calm` | 1.05; 0; 321 | |
| `storage-losses`: half, and then all | 1.06; 0.5%; 189 | 1.04; 1.9%; 22 |
| `night`: 1.2 million tasks, a death every 5 s | 1.21; 0.1%; 776 | |
| `bad-links`: 400,000 tasks, a tenth of the machines | 7.5, in a model with no hedged fetch | 1.17; 0; 219, with 18% of fetches relayed, and no limit on the relay's rate |

The core's own microseconds a task, on instant tasks and a busy machine, in single runs. Only the
stencil got cheaper at both sizes, and three of the eight got a third dearer or more:

| | 16 workers, old | new | 800 workers, old | new |
|---|---|---|---|---|
| Tree | 1.15 | 1.33 | 3.16 | 4.93 |
| Stencil | 3.73 | 1.89 | 5.94 | 5.25 |
| Shuffle | 1.56 | 2.14 | 4.20 | 3.95 |
| Random | 2.47 | 2.80 | 7.70 | 11.97 |

## What the review of the design changed

It was reviewed before it was built. A failed restore is now retried before the value counts as lost.
The newest saved cut is never dropped. Preemption never kills a batch that has a writer in it. A task
with side effects ends its block, and its report is never held back.

## Wrong guesses

- **That affinity alone would keep a reduction local.** Once much was held, roots were dealt one at a
  time, which parted every family. The shortest stretch is now eight roots, and a stretch is split or
  a task retracted only if the wait exceeds the time to move the bytes. The bytes that `anomaly`
  moves fell from 127 GB to 20.
- **That a plan would give a handful of peers.** It does until something is stolen. Any worker that
  idles for a moment causes a retraction, and the thief is anywhere on the ring.
- **That there was an older cut to fall back on.** At full size, `heavy-waves` reran 16% and held
  867 GB. A tenth of the size did not show it, until the waves were doubled. There were three causes.
  A cut is taken every second but is mostly carried over, so the one before it had lost the same
  values. Buddies went round by that same count, so a third of the time they were the same. And a cut
  that did not fit carried the whole of the last one along, and grew without end. Now one older cut
  *of other values* always stays, on the next buddies, and no cut is larger than both its room and the
  frontier. With 80 workers and two waves of a *fifth*, four stencils out of four reran 19 to 42%.
  Now five of six rerun at most 3.1%, and one 23%. For random graphs it is five at most 5%, and one 56%.
  So the cliff has moved and is still there. At full size the stencil no longer meets it, but the
  random graph does: each of its values depends on the whole of an older cut, so any hole in that
  one is fatal too. [See below](#waves-on-a-random-graph) for what mended that.
- **That a few thousand seeds were enough.** Seeds up to 17,000 found a task assigned ahead with a count of
  missing inputs that its review had yet to correct, which hid a queue from the balancer; a lent slot that
  idled while its borrower had nothing to run; and a restored output that a retired graph never released.
- **That speculation needs no bound.** A link that failed again and again had one layer run eleven
  times. A worker that comes back is now given twice as long the next time.

## A second design for coupled graphs: numbering by level, and patience

Depth-first numbers make a worker dig into one edge of its columns while the neighbour at the other
starves, and stealing was hiding that. Two remedies were built. `graph.order.sweeping` numbers a deep,
closely coupled graph level by level. d4f7274 lets a worker steal only after idling for two tasks' time.
These runs have 80 workers, 1,000 tasks each, and the 800 ms window of a large cluster:

| Seconds over ideal (and peers a worker) | Neither | **By level** | By level, with patience |
|---|---|---|---|
| `stencil` | 1.007 (54) | 1.003 (26) | 1.004 (11) |
| `heavy` | 1.010 (35) | 1.005 (18) | 1.010 (14) |
| `waves` | 1.051 (70) | 1.021 (62) | 1.067 (47) |
| `heavy-waves` | 1.049 (67) | 1.053 (65) | 1.101 (54) |
| `night` | 1.041 | 1.042 | 1.263 |

Numbering by level was kept. Patience gives a calm stencil its handful of peers, but loses wherever
machines fail. Many of its retractions came to nothing, probably because the one idle worker that is
asked is seldom the one that has waited. A stencil made by `map_overlap` has tasks of one reader
between its levels, so it is still numbered depth first.

## Waves on a random graph

`heavy-random-waves` reran 62%. Its stand-in here has 80 workers, 800 tasks each, and two silent waves
of a fifth, which leaves about as many holes as a tenth of 800 does. A run *collapses* if it goes back
to the roots, which reruns half the graph.

| Each adds to the last | Collapses | Rerun in the others |
|---|---|---|
| Before | 6 of 12 | 7 to 25% |
| Copysets, and cuts mended after deaths | 8 of 12 | 7 to 15% |
| **No cut larger than the frontier** (cc07c4c) | **0 of 24** | 0.8 to 15% |
| Two older cuts to fall back on (de76da1) | 3 of 12 | 1 to 9% |

The guess was that a third copy, or another older cut, was needed. Printing each cut at each wave
showed otherwise. After a death, cuts come often and copy only the dearest values, carrying the rest
over from older cuts. So each had two or three times the frontier's values, on four times as many sets
of workers, and a wave was nearly sure to hole it. Such cuts also pushed workers past half their memory,
where they stop being each other's buddies. That is probably why a second older cut made things worse.
At full size, two seeds of `heavy-random-waves` now rerun 5.5% and 3.1%, in 1.14 and 1.12 times the ideal.
The third row was not tried without the second. A wave can still hole two cuts at once, and only
storage rules that out.

## Bytes of a reduction

On real processes, nearly all the partial results that moved were due to stretches being split near
the end, about two for each split. A split used to fall within an eighth of the middle. For large
values it now falls on the edge of the largest subtree in the middle two thirds, and one that parts a
family must gain more. With 48 workers, 2 MB chunks and a busy machine, three runs moved 5.1, 4.7 and
5.4 partial results a worker before, and 5.3, 3.4 and 3.4 after, in the same time. The first run of
each three had cold executors.

With 8 MB chunks, as the gate has them, it is still 5.0 to 5.2. A second design, cc1fb56, charged every split for moving two partial results. In the large simulator that
left a quarter of the splits and an eighth fewer bytes. On real processes three runs moved **more**: 5.6, 5.5 and 6.2, against 5.08, 5.00 and 5.19, all in 10 s. It was removed.
The simulator moves 2.5, so it lacks whatever causes half of the real moves, and splits are not the whole story.

## Real xarray graphs in the simulator

`python -m benchmarks.parts.array_placement` records the graph and the value sizes of real analyses, and
plays them on 48 modelled machines with 33 MB chunks and links of 200 MB/s. Tasks' times are a model.
It showed two wrong rules.

**A fetch did not know what the scheduler knew.** Four seconds after a silent wave, the scheduler had
given up on those workers. But their readers went on waiting, 3 s directly and then 6 s through the
relay, which had been asked just before the silence was noticed. Now each busy worker is told once
(`PeersSilent`). **And moving a task was priced at one transfer**, although the holder's link is busy
for as long, so idle workers took tasks that would have finished sooner where they were.

| Seconds | Calm | With moves priced twice | A tenth silent | With `PeersSilent` |
|---|---|---|---|---|
| `correlation` | 14.4 | 13.1 | 27.7 | 20.8 |
| `vorticity` | 11.5 | 11.3 | 22.0 | 15.3 |
| `resample` | 2.6 | 2.5 | 12.2 | 6.1 |
| `standardize` | 10.1 | 9.8 | 21.3 | 19.2 |
| `quadratic-means` | 7.0 | 7.1 | 10.7 | 10.3 |

The last column was taken before the second change. Pricing moves four times gained up to 4% more, and
on links of 1.25 GB/s pricing them twice cost under 1%. [Both rules were still partly wrong](moves-and-silences.md).

## A second design for the scheduler's cost: assigning across workers

**The cost for each slow task is far from 40 µs.** In a profile with 400 real workers on an overloaded
machine, the core was 53% of the main process (choosing 32, recording 15), receiving 12% and sending
11%. No function dominates. A stencil with four columns a worker needs a report and an assignment
every two tasks, since a block cannot reach past an input that another worker is making.

68b1395 lets it, as Drizzle does. A task is assigned once its inputs are, wherever they run, and its
worker asks for each until it exists. If an input's run is lost before it is reported, its readers are
rolled back, since they may have seen a value whose fingerprint nobody has. With 200 workers, 300
tasks each, and a busy machine:

| | Frames a task, in and out | Core, µs a task | Peers | Calm, over ideal | `waves`, over ideal | Rerun |
|---|---|---|---|---|---|---|
| **Blocks** | 0.56, 0.56 | 59 | 19 | 1.005 | **1.15** | **1.9%** |
| Across workers | 0.46, 0.30 | 46 | 12 | 1.017 | 1.46 | 6.2% |
| The same, with twice the window | 0.32, 0.25 | 46 | 11 | 1.017 | 1.51 | 9.1% |

It halves the frames, of which 0.1 each way are pings, and takes a fifth off the core. That would bring
110 µs to about 70, not to 40. And it fails the gate for waves. Queues fill with tasks that wait for a
silent worker, and taking one task back cancels all that was assigned after it. With retraction left
as it was, a calm run on 400 workers handed back a third of its tasks. So it was removed. It ran only
in the large simulator.

## What is left

A worker in a stencil comes to talk to far more than a handful of peers.
[Learning which links are bad](isolated-workers.md) came later.
