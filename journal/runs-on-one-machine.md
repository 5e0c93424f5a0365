# The runs on one machine, commit by commit

These notes go up to 577b56e, and are not kept current. [The users' page](../docs/performance.md) is.

These figures are from quiet 32-core AMD EPYC virtual machines that ran nothing else. Every answer was
checked, time runs from the `get` call, and event logs, fingerprints and authentication were on.
[Many machines](runs-on-many-machines.md) has the runs on real clusters.

The hosts had other tenants, and the same code has differed by up to 1.5x between machines. So every
run is listed. They are of commit `3a4ac5b` unless marked; [a few](#the-latest-code) were repeated later.

## The targets

| What | Target | Runs | Earlier commits | `6ea1162` | Verdict |
|---|---|---|---|---|---|
| Zero-work tasks, 100,000 and 500,000 | 25x Dask | 33 to 51x by medians; worst run 30x | 26 to 42x (d) | 25 to 40x | Met |
| | 8x Ray | 26 to 38x | 21 to 36x (d) | 15 to 29x | Met |
| | Aim: 100x Dask | | | | **Missed** |
| Irregular, hot inputs, 1 kB | 15x Dask | 54, 52, 51x | 24, 21, 26x (d) | 27, 29, 29x | Met |
| Heavy tail, over the bound | 1.15 | 1.09, 1.10, 1.10 | 1.12, 1.13, 1.13 (c) | 1.12, 1.12, 1.12 † | Met |
| Critical path, over the bound | 1.15 | 1.09, 1.09, 1.10 | 1.12, 1.11, 1.11 (c) | 1.11, 1.11, 1.10 † | Met |
| Round trip, ms | Ray's: 2.9, 2.7, 2.2 | 2.5, 2.3, 2.5 | 3.2, with Ray at 3.6 (d) | 2.3, 2.8, 2.3 | **Missed in one run of three** |
| Cost a task, 2 million over 100,000 | 1.3 | 1.16, 0.93, 0.93 | 1.19 (a), 0.95 (e) | | Met |
| Scheduler's bytes a task | 200 | 109, 109, 105; 18 not returned | 103 (a), 99 (e) | | Met |
| First of 2 million tasks, s | 10 | 10.2, 5.5, 6.2 | 7.1 (a), 10.1 (e) | | **Missed in one run of three** |
| Stall: ingest, cancel, death, ms | 100 | 41, 29, 34; in `growth`, 85, 35, 40 | 39 (a), 98 (e) | | Met |
| Stall: 800 workers start and join, ms | 100 | 107, 77, 92 | 226 (a), 314 (e) | | **Missed in one run of three** |
| 800 workers, 50 ms tasks, % busy | 85 | 93.2, 93.7, 93.5 | 80.6 (b), 82.8, 90.8 (c) | | Met |
| Scheduler alone, thousand tasks/s | 100 | 147, 129, 134 | 155, 149, 159 (c); 127, 134, 134 (e) | 91, 82, 76 | Met |
| ... one task to a message | 50 | 53, 54, 47 | 46, 43, 41 (c); 39, 38, 43 (e) | 19, 19, 16 | **Missed in one run of three** |
| Wave, over work on live slots | 1.25 | 1.06, 1.05, 1.06 | 1.07, 1.06, 1.07 (c) | 1.08, 1.09, 1.08 † | Met |
| Drizzle | 1.25 | 1.08, 1.08, 1.08 | 1.09, 1.10, 1.10 (c) | 1.31, 1.30, 1.33 † | Met |
| Shares due 25, 25 and 50% | Fair | 24.8, 25.6, 49.6, to 0.1 in all three | 25.0, 25.1, 49.9 (c) | 24.9, 24.8, 50.3 † | Met |
| Small graphs on a full cluster, p99, ms | 250 | 191, 137, 169 | 161 (b), 563 (e), 429 and 375 (f) | | Met |

Earlier commits, oldest first: (a) `98b2387`, (b) `b85c57a`, (c) `3d51401`, (d) `3f6a9ba`,
(e) `91a30d1`, (f) `472bf9f`. `6ea1162` took turns with `3a4ac5b` on one machine, except that † is from
the runs of (c). The benchmarks of sleeping tasks on 16 workers (bounds, faults, shares) ran side by
side, each with its own cluster.

### The misses

Four targets are met by the median but not by every run.

- **The first task** waits for the client to compile the graph on one core. We do not know why one
  run took 10.2 s; `growth` was also a quarter slower just before it. Reading by columns and a cheaper
  order were kept, and [other designs](large-graphs.md) lost or were not built.
- **Joining** starts 1,600 processes on the scheduler's own 32 cores, and the scheduler
  [waits for a core](stalls.md). Lowering the workers' priority did not help. A session of
  its own did, but only where the kernel groups by session, which most containers prevent. With scripted
  workers the stall is 29 to 57 ms. Another client's slowest round trip meanwhile was 0.4 to 0.8 s.
- **One task to a message** costs 8 to 10 µs in the core and log, and 10 to 11 in the driver and
  kernel. [The profile](scheduler-process.md) is flat.
  [Joining reports as they are decoded](scheduler-speed.md) brought it to the line; [socket
  work in another process](switchboard.md) has since given 56, 68 and 55 against 50, 64 and 65,
  and with TLS 40, 48 and 41 against 29, 28 and 28. `6ea1162` was also slower beside the run that missed.
- **The round trip** was 0.87, 0.83 and 1.10 of Ray's. It was Ray's time that varied. The two are about
  level, and nothing has been gained since `6ea1162`.

**100x Dask** is missed by two to three times. It needs about 3 µs a task in all, against 5 to 9 now.
Compiling alone takes 1 to 2, and the scheduler's core 1.5 to 3.
[The journal](scheduler-speed.md) has the designs, built and not.

The small graphs' target had been lost, and was regained by
[limiting the runs in flight](scheduler-speed.md#small-graphs-beside-a-fast-one). Their
medians were 62 to 77 ms, and the slowest single graphs took 406, 171 and 241.

### The latest code

`a50d91b` took turns with `c116ade`, which had no switchboard and older rules for fair shares. Nothing changed
by more than the noise. What the switchboard gains shows only [with TLS and many machines](switchboard.md).

| | `a50d91b` | `c116ade` |
|---|---|---|
| Tree of 500,000, thousand tasks/s | 194, 176, 205 | 183, 175, 190 |
| Stencil | 103, 101, 116 | 97, 99, 109 |
| Shuffle | 146, 137, 157 | 123, 108, 143 |
| Shares due 25, 25 and 50%, to 0.1 in all three | 24.9, 25.6, 49.6 | 24.9, 25.5, 49.6 |
| Small graphs on a full cluster, p99, ms | 130, 115, 145 | 186, 134, 132 |
| 800 workers, 600,000 tasks of 50 ms, % busy | 93.9, 93.6, 88.3 | 91.0, 88.8, 93.7 |

That set left out `messages`, whose batched rate [had halved](switchboard.md#the-next-bottleneck-dividing-quick-tasks).
`d0ee03c` mends that, and took turns with `2790b12`. The host was busy during the first pair.

| Scheduler alone, thousand tasks/s | Target | `d0ee03c` | `2790b12` |
|---|---|---|---|
| In batches | 100 | 124, 160, 118 | **58, 68, 60** |
| One task to a message | 50 | **39**, 69, 59 | **37**, 61, **49** |

Other benchmarks ran once on `d0ee03c`, side by side on a shared machine, and met their targets: growth 1.23, 104 bytes
a task, first task in 7.1 s, stalls of 39 ms, bounds of 1.06 to 1.14, wave 1.05 and drizzle 1.07.

## Throughput

Thousands of tasks a second on 16 workers, all on one machine. The peers ran once each.

| Shape, tasks | Tidegraph | `6ea1162` | Dask | Ray | x Dask | x Ray |
|---|---|---|---|---|---|---|
| tree, 100,000 | 207, 178, 171 | 106, 147, 151 | 3.7 | 5.0 | 48 | 35 |
| stencil, 100,000 | 99, 113, 113 | 63, 68, 67 | 2.6 | 4.2 | 44 | 27 |
| shuffle, 100,000 | 138, 125, 113 | 94, 108, 120 | 3.8 | 4.4 | 33 | 28 |
| tree, 500,000 | 202, 188, 191 | 121, 141, 131 | | | 51 | 38 |
| stencil, 500,000 | 110, 97, 112 | 60, 64, 64 | | | 43 | 26 |
| shuffle, 500,000 | 134, 138, 139 | 94, 104, 95 | | | 36 | 31 |
| random, 100,000 | 98, 94, 93 | 49, 53, 54 | 1.8 | | 52 | |

**The ratios at 500,000 use the peers' rates at 100,000.** The peers ran the larger size only
[earlier](../benchmarks/results/throughput-earlier.csv), three shapes at once, which slows them. Ray
then did 2.4 to 2.7; Dask did 2.6 on the tree and finished neither of the others. Dask is tuned, and about
[twice as fast as stock](benchmark-method.md) on trees and stencils. Against its best runs on
any machine (4.6, 3.3, 3.9 and 2.3), the ratios would be 32 to 42. The gain over `6ea1162` is 1.2 to 1.8x,
and on the smaller shuffle it is not clear of the noise.

This curve is from [real clusters](runs-on-many-machines.md), whose page gives its commits. Their machines
[varied](runs-on-many-machines.md#how-much-the-machines-varied) by 2.6x in speed and 4x in the time to connect to the scheduler,
and at 1,000 about a fifth had faulty links.

## What a death costs

| Tasks recomputed, % | `3a4ac5b` | (c) | `6ea1162` † |
|---|---|---|---|
| Wave: 4 of 16 workers killed | 1.2, 1.1, 1.1 | 1.6, 1.4, 1.8 | 2.9, 3.6, 3.4 |
| Drizzle: one killed and replaced every 3 s | 3.1, 3.4, 3.0 | 4.0, 4.6, 5.0 | 25, 24, 28 |
| One killed 90% of the way through 500 layers | 0.03, 0.08, 0.05 | 0.09, 0.09, 0.19 | 0.48, 0.58, 0.76 |

In one run each at (a), a wave with notice recomputed nothing and took 1.03 of the ideal, and
freezing two workers for 20 s took 1.06. [Checkpoints](recovery.md) bound these costs.
Switching them off gained nothing on 500,000 tasks of 1 kB at (b): 67,000 a second against 72,000 on
the stencil, one run each. [Graphs that outlast their workers](steady-deaths.md) are the
hard case.

These timelines are also from [real clusters](runs-on-many-machines.md).

In [the storm](storm.md), a holder of 40,000 keys was killed and then frozen, once each. The
longest stalls were 81 and 60 ms, no peer sent more than 1 and 2 reports, and recomputing began within
0.06 s of detection. But only 292 and 286 of the 300 peers had a fetch open at the fault, which the
benchmark counts as a miss.

**`late-replies` misses its rate.** At `a98c338`, three runs had the right answer in 92, 96 and 102 s, with
stalls of 67, 87 and 56 ms. Around the deaths they carried 42,700, 42,600 and 49,800 messages a second,
against 50,000. `b4250a0` took turns with it: 102, 101 and 101 s, and 43,400, 39,200 and 36,600. At
`3a4ac5b`, two runs were stopped at 80 and 100 s, and one on 22 cores took 108 s with a stall of 107 ms.
About 70 s of that went to the last 150 tasks, in waits for links that are up to 10 s late. Since such workers are
[passed over](late-workers.md) it takes **27, 31 and 27 s, against 91, 91 and 90** (`633fa6e` and `2790b12`, in turns).
The rate is still missed: 46,700, 40,600 and 44,300, against 46,800, 37,000 and 40,400.

## Real data

The targets are 3x Dask with 1 MB chunks and 1.2x with 100 MB, in no more memory. Cells give seconds
(peak GB) at (e). "Earlier" is the speed ratio in two runs at `79225b8`, before
[the last changes](data-speed.md) to the data path. Three workloads ran at a time, each on
ten cores of its own, sharing a disk. [Every run](../benchmarks/results/data.csv) is kept, with bytes
moved and spilled.

| | Tidegraph | Network path | Dask | x Dask | Earlier | Speed | Memory |
|---|---|---|---|---|---|---|---|
| Climatology, 1 MB | 8.9 (0.98) | 9.7 (1.02) | 26.7 (0.89) | 3.0 | 2.8, 2.7 | **On the line** | **Missed** |
| ... 100 MB | 4.3 (3.13) | 4.9 (3.07) | 7.5 (3.14) | 1.8 | 1.9, 1.7 | Met | Level |
| Rechunk, 1 MB (earlier) | 16.1 (1.44) | 18.4 (1.56) | `KilledWorker` | | | Dask failed twice | |
| ... 100 MB | 11.3 (1.56) | 11.4 (1.67) | 17.1 (1.82) | 1.5 | 1.19, 1.10 | Met, in one run | Met |
| Join, 1 MB | 8.9 (1.64) | 10.2 (1.84) | 34.3 (0.95) | 3.8 | 1.8, 1.6 | Met, in one run | **Missed** |
| ... 100 MB | 8.0 (4.45) | 9.1 (5.01) | 8.7 (5.50) | 1.09, 0.94 | 0.69, 0.82 | **Missed** | Met |

Dask was slower on this machine than on the earlier one, which accounts for the better ratios of the
climatology and most of the rechunk's. The last row is against Dask without P2P, its faster form; with
P2P it took 11.7 and 13.1 s. [P2P holds less memory](memory.md) in the small join because it
writes everything to disk. No Tidegraph process was killed. For ten times the input, a reduction's
peak grew by 1.05 to 1.11x.

Only the climatology was run again at `3a4ac5b`, without Dask. It took 11.2 and 9.0 s with 1 MB chunks,
and 5.1 and 3.5 s with 100 MB. The network path took 8.1 and 11.5, and 3.8 and 6.2. The two paths swapped
places for the second run, which had ten cores. Whichever went first was the slower, so these show
no change either way.

## The night

`python -m benchmarks night --workers 32 --gap 30`: 60 clients with 2 million zero-work tasks each
(trees, stencils, shuffles and random graphs), while workers are killed and replaced. The targets are an
hour and 16 GB. Each row is one run, on 32 cores that were **shared with other heavy work**, at load
averages of 15 to 100. Unfinished runs were stopped by hand.

| Form | Commit | A death every | Outcome | Recomputed | Scheduler |
|---|---|---|---|---|---|
| Submitted while running | `3a4ac5b` | 30 s | **All right in 3,100 s**, with 101 deaths and at least 25 graphs running through the middle half | 56 million | 10.1 GB |
| Parked first (`--parked`) | `4b03d63` | 30 s | **All right in 2,646 s**, of which 249 to park, with 78 deaths and at least 30 graphs running | 34 million | 11.3 GB |
| Parked first | `3a4ac5b` | 5 s | 88 million done at 2,213 s, and nearly at a standstill | 9 million | 11.5 GB |
| Submitted while running | `fcee746` | 5 s | 94 million done at 1,544 s | 8 million | 10.6 GB |
| Submitted while running | `b4250a0` | 30 s | 110 million done at 2,120 s, and nearly at a standstill | 36 million | 11.8 GB |
| Submitted while running, 40 workers | `0c92f37` | 30 s | 104 million done at 3,134 s | 58 million | 11.0 GB |
| Parked first | `8fbb888` | 60 s | 110 million done at 2,082 s | 14 million | 10.8 GB |

All 60 graphs share the cluster fairly, so each outlasts its workers, and repairs used to
[undo each other](steady-deaths.md). With a death every 30 s, a worker lives 16 minutes; among
800 workers that would be a death every 1.2 s. Two things are still missed.

- **A death every 5 s has no finished night.** A worker then lives under three minutes. The standstill
  had a cause that was mended in `4b03d63`, but that has not been run to the end at this rate. A night of
  16 graphs of 400,000 tasks, with a death every 2 s, does finish.
- **The longest stalls** in the two finished runs were 186 and 128 ms, against 100. The standstill had
  one of 550 ms.

The last 500 to 1,000 s are nearly all recomputation. A shuffle remakes most of its pieces once. Our guess, not
tested, is that a random graph's last tasks also call again for ancestors whose checkpoints have aged out.
