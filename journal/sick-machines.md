# Slow links, and workers that keep pausing

## The problem

One worker of eight on a link of 3 MB/s made a rechunk take 9 to 12 times as long as it did without that worker. One that ran for 2 s and was
frozen for 3 to 12 s, again and again, made jobs take 1.6 times as long. Both kept their leases, so both kept getting work.

## Telling a slow link from a busy one

Only the last was built. The others were ruled out by reasoning.

| Evidence | Verdict |
|---|---|
| The rate of finished fetches, which workers already report | A chunk takes 40 s when seven share the link. And a sound holder that 99 peers want gives each less than the slow link does |
| A probe when a worker joins | Misses a link that turns slow later |
| The kernel's `TCP_INFO` | Immune to stalls at either end, but blind to a tunnel or a proxy |
| The machine's counters of bytes | Traffic to storage on another interface would excuse a slow link |
| **Fetches that trickle, against what the machine carries in all** | Taken. Each worker reports both every 0.4 s while it moves data |

A trickle is put down to the end with more trickling partners, or those who wait for three popular holders would all seem slow. A verdict takes
three partners, for 0.6 s. With fewer, the machine is sent ballast. So is a slow one from time to time, since it has no other traffic to recover by.

At first a fetch counted only if it had advanced in that very interval. At 200 kB/s bytes come in lumps, three partners were seldom seen at once, and the test's job
took 43 s. Now a fetch that has begun counts, and the machine must merely have sent something.

A flow once counted for longer than a verdict took, as soon as it covered half a second. That is so on a busy worker, and always with over 250 peers, so one stall could condemn a machine.
Now the flows that first accused it must have gone stale, and a worker whose own reading is a second late reports no trickles. On 1,000 machines a verdict so takes about 2 s longer.

## What is done about it

The worker is [isolated](isolated-workers.md), unless its link could carry all that its slots would make for any running graph. Its large values are sorted by
the work behind each byte. The link keeps the dearest, for as long as they would come sooner that way, and the rest are made again.

A share of the work in proportion to the link was not built. It is under 1% of a machine's, and each task given there puts a wait of seconds on some graph's path.

A worker that falls silent twice within about a lease is treated likewise, until it has lasted for one. Before, each false alarm doubled the wait for it.
Holding a worker back after its *first* pause would save the second wait of 4 s, but would cost every worker that stalls once.

## Results

Single runs on four cores of a shared machine, against the same cluster without the sick workers.

| Real processes | Without | With | Ratio |
|---|---|---|---|
| Rechunk of 2 GB, one link of eight at 3 MB/s | 7.7 s | 9.4 s | 1.22 |
| Two passes, a rechunk and one pass, with one worker of eight pausing | 8.8, 9.9, 7.8 s | 11.7, 10.4, 7.9 s | 1.13 in all |
| Sixty users' 8 GB on 14 workers, plus a slow one and a pausing one, with a kill every 5 s | 33 s | 42 s | 1.27 |

In the large simulator, with eight workers:

| Ratio for a job of 14 s; of 53 s | Slow link | Pausing, the worse of two seeds |
|---|---|---|
| Rechunk | 1.16; 1.04 | 1.26; 1.01 |
| Five rechunks | 1.12; 1.03 | 1.48; 1.07 |
| Anomaly | 1.03; 1.01 | 1.03; 0.99 |
| Reduction | 1.31; 0.95 | 1.07; 1.00 |
| Overlap | 1.27; 0.96 | 1.10; 1.01 |
| Stencil | 1.15; 1.05 | 1.46; 1.10 |

The cost is nearly fixed: 2 to 4 s to find a slow link, and two waits of 4 s for a pausing worker. So short, tightly coupled jobs miss 1.3 and 1.2.
Sixty users on 48 sound machines of eight slots took 36.7 s. With two more, one of them slow, they took 36.9 s. With the other pausing too and a kill every 5 s, they took 40.8 s,
of which the kills alone account for 39.9 (`machines` and `machines-sick`, with 50,000 tasks).

## Ballast held up the values

Jobs that move little until their last reduction missed the ratio badly. The logs of one, which takes 6.1 s without the slow worker, showed where the time went.

| Seconds | |
|---|---|
| 5.4 | The first large value is asked for. Until then nothing could show that the link is slow |
| 6.1 to 7.9 | Ballast, and the verdict |
| 8.6 | The cheap values have been made again. Two partial sums of 4 MB are too dear for that, and start to cross |
| 13.8 | The 12 MB of ballast end, having shared the link with them throughout |
| 14.1 | The second sum arrives |

Now a worker stops ballast once four of its flows have shown it trickling. A limit in seconds would not do, since flows are fewer in a large cluster. An idle worker also took its readings a second apart, and no longer does while it fetches ballast.

Each figure is one run, on four cores of a busy machine: the time with one link of eight at 3 MB/s, over that without its worker. The link turns slow as the job starts.

| Job of 2 GB, and 6 to 8 s | Before | After | The next job, with the link known | 10 GB, and 29 s |
|---|---|---|---|---|
| Rechunk | 1.32 | 1.25, 1.30 | 1.07 | |
| Largest difference between days | 1.71 | 1.42, 1.40 | 0.98 | 1.08 |
| Mean difference from its own reverse | 2.50, 2.10, 2.33 | 1.58, 1.64, 1.83 | 0.98 | 1.01 |

**So the first short job to meet a slow link still misses 1.3,** by a fixed 2 to 5 s: about 2.3 s for the verdict, and then the dear values' crossing or remaking.
A quicker verdict is what condemned sound machines (K14). The dear values are weighed as if one slot would make them again, though idle slots could often share that. But the scheduler does not know how much of a value's work is one chain, and a wrong guess could cost minutes to save seconds, so that was not built.

With one of eight pausing, the three jobs above took 1.35, 0.95 and 0.96 times as long, or 1.09 in all, and two others 1.13 and 0.97. The first pays for both waits.
With one whose loads take ten times as long, a rechunk took 1.11 times as long as without it, and two passes 1.01: it asks for less work, and its queue is taken back.

## The other cases, each on a second job

Single runs of real processes on four cores of a busy machine. Every answer was right.

| Case | First job | Another |
|---|---|---|
| Twenty jobs that overfill the cluster, over four warm rounds of five | Two passes: 0.49 | Rechunks: 0.58. Small graphs took 0.2 s at the median. [A third load jammed](room.md) |
| Work redone after a death in the last 3%, the worst of three. A share is 12.5% | 12% | 11% |
| 30 s of throttling | Zarr is read and written | So is Parquet |
| A worker without the mount | Zarr is read elsewhere | [So are netCDF, Parquet and CSV](blind-workers.md) |
| A subprocess exhausts memory | Named, after a stand-in for the kernel had killed three workers, as it did for the task's own memory | Three forks, with no stand-in: named, and no death |
| Maps into shards | Stored | So is a region |
| A client is cut off for 120 s, or sleeps for 180 s | Answered | Answered |
| Seconds from a restarted scheduler's cluster file to the next finished task, with a worker frozen | 2.5 | 2.6 |

Sixty users' mixed jobs of 10 GB took 31.5 s on 14 workers. With a slow and a pausing one added and a kill every 5 s they took 41.4 s, or 1.31 times as long.
The eight replacements started on the same four cores, and what that cost was not measured apart. [On 30 machines](night-on-units.md#the-second-question-for-30-machines) it was 44 s against 35 to 42.

## Slow processors and disks

Each figure is the time with the sick worker, over that without it. The simulator has eight workers, and jobs of 27 s; of 104 s (`first_slowness`, `first_disk_rate`).
For the disk, memory is cut to 300 MB; 1.2 GB a worker.

| Simulated | Processor five times slower | Spill disk of 5 MB/s, before | After |
|---|---|---|---|
| Rechunk | 1.05; 1.02 | 2.85; 2.70 | 1.00; 1.00 |
| Five rechunks | 1.25; 1.03 | 6.04; 6.24 | 1.02; 1.00 |
| Anomaly | 1.00; 1.01 | 0.95; no spills | 0.96 |
| Reduction | 1.13; 1.00 | No spills | |
| Overlap | 1.05; 1.01 | No spills | |
| Stencil | 1.08; 1.20 | 1.07; no spills | **1.35** |
| Eight users' mixed jobs | 1.05; 0.98 | 1.35; 0.91 | 0.96; 0.97 |

The real runs are single ones on a shared machine, where two passes without the worker were probably disturbed. The slow processor is one core of four that four busy loops share.
The slow disk is one worker's of eight, whose reads and writes of spill files sleep, so no page cache helps it.

| Real processes | Processor | Disk, before | After |
|---|---|---|---|
| Rechunk | 1.13 | 2.42 | 1.02, 1.01 |
| Two passes | 0.72 | 0.90 | 0.85 |
| One pass | 1.15 | | |

So nothing was built for processors: such a worker asks for less, and its queue is taken back. But one with a slow disk takes its whole share of splits, and every merge then waits for that disk.
Now a worker says how far its spills are behind 15 MB/s. At 2 s it is isolated like an unsteady one, for eight leases, and shown as `slow`.

| Tried | Result |
|---|---|
| Slow, if at most a third of those who have spilled are behind | Where all disks were slow, the first to fall behind were isolated in 9 runs of 15, which cost up to 1.45x |
| Slow, only beside twice as many machines whose last spill passed 60 MB/s | None of the 15 changed. Taken |
| Allow time for every spill in the queue | The queue grew almost as fast as time passed. A simulated rechunk took 1.28, and a real one 1.77 |
| Allow time only for the spill under way | 1.00 and 1.02. Taken |

**The cost:** a short stencil that spills now misses 1.3. It could have borne the disk, but a fifth of its tasks are repeated to make that worker's values again.

## Every case again

One run each after those changes, on four cores of a busy machine. Every answer was right.

| Case | Result |
|---|---|
| Twenty jobs that overfill the cluster | 42 s, and five took 31 s on a cold cluster |
| Slow link | 1.27 |
| Pausing worker | 0.92, 1.11 and 0.78, or 0.93 in all |
| Work redone after a late death | 12%, 0% and 7% |
| 30 s of throttling; shards; a client cut off or asleep | Done |
| Zarr without the mount | 18 graphs of 18, and the worker is named |
| A subprocess exhausts memory | Named, after three workers were killed |
| Restart, to the next task's start | 2.2 s |

## Left

- A link above 15 MB/s is never called slow, however quick the others are. Nor is a disk, or one that is slow only to read. Nothing is learnt of processors.
- The values of a persisted graph, or of one that reads persisted data, are never given up. They cross the slow link, unless they have a copy elsewhere.
- Two machines cannot tell which of them is slow.
