# The night on many machines, with units

## The question for 30 machines

One machine cannot show what links between machines cost, nor what sixty clients cost thirty
workers that each meet most of them. With units and one worker a machine, does the night of 750 GB
take 35 s? If not, is the limit the scheduler, the links, the workers' processors, or the largest job?

## What the machines showed

Clusters of more than 16 machines were refused at first, so the first runs were on 14, with the same 25 GB for each.
Machines had 8 cores and 32 GB. One connection carried 100 to 200 MB/s, and a machine about 400 when idle and 200 to 300 when busy.
All sixty clients were on one more machine. Processors differ between machines and between days, by up to a factor of two.

On 14 machines the night took 39 and 52 s. Its serial arithmetic is 6.2 s. Tasks' own times came to 16 s, since a stored chunk needs new pages
and eight cores share their memory. Slots were full for the first 14 s, and then **the night waited for links**:

* The largest rechunk had 7 of its 19 GB on one worker, whose link sent for 20 s.
* The largest job stood still for 12 s between its passes. Its partial means queued behind the rechunks' bundles, first come, first served.
* A worker's window was full of merges that waited for bundles, so it was given nothing else.

So a machine computes about 1.7 GB/s of this night, and sends a quarter of that. We had guessed that the scheduler would be the limit.

## What was tried

`python -m benchmarks.parts.night_placement` runs the night on the large simulator with those times and rates. It showed the same
pattern, with an ideal of 17.7 s. Each row adds to the one before. Cells are each seed's seconds.

| | 14 machines | 30 | 100 |
|---|---|---|---|
| Before | 33.1, 28.7 | | |
| Graphs take turns on a link | 27.5, 29.6 | | |
| Merges limited by bytes, and large exchanges spread evenly | 24.0, 28.1 | | 42.9 |
| Joins first, and other work beside merges | 24.6, 25.4, 25.4 | | |
| Merges left out of other graphs' windows | 32.5, 25.1, 25.1 | | |
| Retracting only what would be taken | 31.2, 24.0, 24.0 | | |
| A thief takes only tasks whose inputs it has | 24.2, 23.4, 24.0 | 32.6 | |
| Merges are not retracted while their bundles arrive | | 31.5, 33.2 | 40.8 |

With that last row, 30 real machines took 51 and 41 s. Each exchange was spread evenly, but the small ones all lay on the same few
workers, one of which sent 12.9 GB where the mean was 5.4. Balancing them together, and leaving those under a fifth of a worker's
memory on one worker, gave 36 and 41 s. The slower of those ended with 29 workers stealing one local exchange's merges through one link,
so holders now merge in proportion to their bytes, and a move costs more while links are crowded.

A *join* combines several workers' results, or makes a value that many read. It is late in the serial order, so a worker did four
seconds of its own second pass before the monthly mean that everybody else needed.

**What failed.** Calling a worker idle while it had only merges made others hand back 124,000 of 183,000 tasks, which came straight
back. Now only the windows and the choice of graphs leave merges out. A thief that had one task's input took half of the victim's queue, and fetched
a chunk of 33 MB for each task of 5 ms: that was a tail of 7 s in one seed of three.

## The scheduler under 10,000 slots

`scripted-night --tasks 20k` on a busy machine, one run each. The ideal is 11 s.

| | Seconds | Tasks a report | Microseconds a task |
|---|---|---|---|
| Reports joined by the worker, steps paced, windows bounded by workers (25k) | 70 (of 13) | 2.8 | 53 |
| Idle workers shared among the graphs | 54 | 2.9 | 52 |
| A gap between a worker's reports | 35 | 15 | 32 |

Once the scheduler was behind, slots came free, and a worker with a free slot reported each unit at once. That put it further behind.
These runs joined a worker's reports by graph. They are now joined only where they are consecutive, which keeps their order.

On a quiet machine, bc462203 ran all 5.28 million tasks in 146 s, which is 2.76 times the ideal: 36,300 a second at 28 microseconds each. A small graph's p99 was 2.7 s.
The stencil on 800 workers took 237 microseconds a task, against 176 at e273d4d, and one task's round trip 8% longer.

## The question for 100 machines

The simulator gives 41 s for 2.5 TB, but its scheduler takes almost no time and its links do not share a network. Does the night take
50 s on 100 machines? And with a fifth destroyed, one on a slow link and the scheduler killed, is every answer right, within 1.4 times that?

It took **70 and 55 s**, with every answer right, where e273d4d took 198. With a fifth destroyed at 15 s, one link at 3 MB/s and the scheduler
killed at 35 s it took **92 s**, and reran 3.3% of the tasks. In the 70 s run:

| Seconds | What held it up |
|---|---|
| 0 to 28 | The workers' processors. Each used 220 s in a run, of which 41 to 48 were the network's tunnel and 25 to 31 were stolen by its host. Every worker had 400 runs queued |
| 28 to 44 | Links. The rechunks' 420 GB were merged, and the largest job's partial means shared each link with up to 64 bundles |
| 44 to 54 | The scheduler, at 43,000 tasks a second in that job's second pass. It took 33 µs a task in all |
| 54 to 70 | One worker twice took several seconds over a few tasks. We did not find why. The other run had no such end |

So we had a worker fetch at most twelve bundles at once. On 30 simulated machines with links of 250 MB/s, one seed went from 41.9 s to 34.6.
And tasks with the same inputs share one search for their home, which had been a tenth of the core's time.

## The second question for 30 machines

Do those two changes bring 750 GB under 35 s? And does a night with one slow link, one pausing worker and a kill every 5 s take at most
1.3 times its calm time? Only real links can show whether a crowded one is mistaken for a slow one.

The calm night took **38, 42 and 35 s**, so the two changes gained nothing that three runs can show. A second simulated seed took 40.9 s with the limit on
bundles, and five rechunks under deaths copied twice as much. So that limit was taken out again; it is in 4e6ed304. The sick night took **44 s**, with eight kills.
One slow link was found, and two workers were isolated. The scheduler's core was 56% used, against a target of 25%.

In the calm runs the slots are nearly idle for half of the night. The largest job ends at 35 s, and the largest rechunks end after it, on the links of
the few workers that hold most of their splits.

## On one machine

`fleet-shared-night --total 80GB` on 24 slots, on a quiet machine, taking turns. e273d4d has 24 workers, and the new code 3.

| | Seconds | Processor seconds | Of the kernel | Small graph, median |
|---|---|---|---|---|
| e273d4d | 32.5, 29.9, 32.5 | 809, 736, 805 | 361, 289, 315 | 0.12 to 0.14 s |
| e9c5a083 | 28.1, 27.8, 27.1 | 527, 505, 519 | 122, 122, 124 | 0.06 to 0.07 s |

That is 0.85 of the time and 0.64 of the processor time, against targets of 0.65 and 0.4 of the time. The old workers' own processes used eight
spare cores. The new executors used only 18 s a slot, and the simulator ends this night at 1.05 times its work. In the workers' logs, tasks took 60% of the slots' time and the work
around them 26%. The last 8 s were mostly waits for bundles, which a worker cuts from its own splits one at a time.

**Cutting four at once did not help.** Together with a stricter limit on each worker's part of the splits, it took 30.2, 28.9 and 27.0 s, against
32.8, 26.6 and 26.2, with 5% less processor time. In the simulator that limit gave 36.0 and 36.6 s on 30 machines, against 34.6 and 40.9. The two were not timed apart. Both are in 45d27a3d.

## The second question for 100 machines

With [even parts and larger bundles](even-splits.md), and a largest job of [fewer tasks](branches.md), does 2.5 TB take 50 s? And now that [a jam](a-thousand-machines.md) makes verdicts slower, is a slow link still found under faults?

**No.** 588a45bd took 70, 64, 76 and 72 s, and the slowest small graph 4 to 10 s. Under faults it took 119 s, which is 1.7 times that, and reran 4.0%. Every answer was right, and two links were called slow where one was.
These machines had older processors than the last hundred. On them, 855c8d2f, which lacks these changes, had done two thirds of its tasks when its one run was cut off, after about 100 s.

| Seconds | What held up the first run |
|---|---|
| 0 to 10 | The scheduler was full, mostly outside its core, while graphs were uploaded. It took as few as five steps a second, and 80 workers had a free slot. We got no good profile of this |
| 10 to 28 | The scheduler's core, at up to 39,000 tasks a second. Its profile is flat: growing blocks is a sixth |
| 28 to 52 | Links: 585 GB in all, at about 200 MB/s each |
| 52 to 70 | The anomalies' second passes, and then a few tasks of one for 6 s, for no cause that we found |

Sixty graphs of 2 million tasks on 10,000 scripted slots were not run. At 28 µs a task they would take 2.8 times their ideal.
