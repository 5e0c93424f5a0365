# Tables of the runs on many machines

These were pages of the manual up to e273d4d, and are not kept current. [Performance](../docs/performance.md) is.

Tidegraph has finished large graphs on 1,000 workers on 100 virtual machines, and on 290 workers with a
machine each, with encryption on and every answer checked. **No graph has finished on 1,000 machines.**
That size was tried once, with early code. The [likely cause](bad-links.md) of that
failure, faulty links between workers, has been treated, but only a simulation has tried the treatment at that size.

Each row is one run, from [machines.json](../benchmarks/results/machines.json). *Code of* is the
[date of the code](tables-of-one-machine.md) that ran, so an older date means an earlier version. Unless a row
says otherwise, the graph is a stencil of sleeping tasks with 1 kB values, in which each task reads
three others. Most workers' machines had one core and 4 GB, which several workers may have shared.
In a *storm*, one worker holds
40,000 values and fails while 300 others fetch from it.

## Targets, on 100 machines

Each figure is one run. The first five are of [the runs for 1,000 machines](../benchmarks/README.md#the-runs-for-a-thousand-machines), at a tenth of their size.

| What | Target | Newest runs | Verdict | Code of | Earlier code | First version |
| --- | --- | --- | --- | --- | --- | --- |
| A stencil with a tenth destroyed and a tenth cut off: tasks rerun, % | at most 5 | 0.06 | met | 2027-01-05 12:10 |  |  |
| The same: time over its work on the live slots | at most 1.3 | 1.05 | met | 2027-01-05 12:10 |  |  |
| The same: slots busy before the faults, % | at least 90 | 98.6 | met | 2027-01-05 12:10 |  |  |
| The same: the scheduler's core before the faults, % | at most 50 | 56 | **missed in 1 of 1** | 2027-01-05 12:10 |  |  |
| The same: healthy workers given up | at most 0 | 0 | met | 2027-01-05 12:10 |  |  |
| A stencil on 1,000 workers: slots busy, % | at least 90 | 94 | met | 2027-01-05 12:10 |  |  |
| The same: the scheduler's core, % | at most 50 | 96 | **missed in 1 of 1** | 2027-01-05 12:10 |  |  |
| The same: seconds from a power cut until work resumes | at most 30 | 16.8, 12.1, 15.8 | met | 2027-01-05 12:10 |  |  |
| The same: tasks rerun, % | at most 2 | 0 | met | 2027-01-05 12:10 |  |  |
| The faulty night: speed against version 0.1 | at least 1.5 | 1.55 | met | 2027-01-05 12:38 | 1.14 |  |
| The faulty night: speed against Dask, at least | at least 1.5 | 1.96 | met | 2027-01-05 12:38 | 1.43 |  |
| The faulty night over the calm one, on the live slots | at most 1.3 | 0.96 | met | 2027-01-05 12:38 | 1.41 |  |
| The storm: longest stall, ms | at most 100 | 132 | **missed in 1 of 1** | 2027-01-05 12:49 |  |  |
| The nights: longest stall, ms | at most 100 | 149, 234 | **missed in 2 of 2** | 2027-01-05 12:38 | 78 to 93 |  |
| 1,000 workers, with the power cuts: longest stall, ms | at most 100 | 275 | **missed in 1 of 1** | 2027-01-05 12:10 |  |  |

**A thousand slots of 100 ms tasks fill the scheduler's core.** It kept up, but with nothing to spare.

**An anomaly of 50 GB takes 27 s, and sends 68 GB.** The runs of 61 and 80 s below met
[a flaw that has been mended](rehearsing-a-thousand.md#on-100-machines).

## The night

Sixty users each submit an [analysis](../benchmarks/README.md#the-analyses) at the same moment to 100 new workers. Together they
read 209 GB, which the workers generate. A preempted worker is replaced after 5 s, and half of the single preemptions come with notice.
The rows with the oldest code are version 0.1. Reruns are the scheduler's count.

| Engine | Fault | Outcome | Median wait | Rerun | Live slots | Sent, GB | Peak memory, GB | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidegraph | none planned, but one machine was lost | right, in 155 s | 34 s |  | 100% | 109 | 141 | 2027-01-05 12:38 |
| Tidegraph | a preemption every 2 s, and 20% at once | right, in 153 s | 42 s | 7% | 97% | 174 | 145 | 2027-01-05 12:38 |
| Dask distributed | none | **Failed.** 10 of 60 unfinished after 240 s | 168 s |  | 100% | 194 | 132 | 2027-01-05 12:38 |
| Tidegraph | a preemption every 2 s, and 20% at once, 19 s early | right, in 209 s | 65 s | 5% | 97% | 264 | 176 | 2027-01-05 12:10 |
| Tidegraph | none | right, in 144 s | 40 s | 0% | 100% | 136 | 143 | 2027-01-05 12:10 |
| Dask distributed | a preemption every 2 s, and 20% at once | **Failed.** 41 of 60 unfinished after 300 s, and 3 raised P2PConsistencyError | 300 s |  | 97% | 349 | 202 | 2027-01-05 12:10 |
| Tidegraph | a preemption every 2 s, and 20% at once | right, in 238 s | 98 s | 12% | 97% | 716 | 200 | 2027-01-05 02:29 |
| Tidegraph | none | **Failed.** 1 of 60 unfinished after 240 s | 87 s |  | 100% | 688 | 238 | 2027-01-05 02:29 |

On such small machines the night is mostly start-up: the arrays' arithmetic alone would take about 7 s on the development
machine's cores. Each of the newer nights ended with 20 to 30 s of waiting for a few tasks of a median, which were probably
compiling their kernel. The newest calm night lost a machine; against the one before it, the faulty night took 1.03 times as long.
Dask's runs, and version 0.1's calm one, had a second set of machines.

## Sixty users' jobs

[Another night](../benchmarks/README.md#one-user-and-sixty), of anomalies, reductions, overlaps and rechunks: 150 GB on 48 machines, with sizes that fall as 1/rank.
Tidegraph has TLS, and Dask has P2P and no TLS. The faults are a worker killed, or frozen for 20 s, every 10 s. Small graphs are another user's, of nine tasks.

| Engine | Faults | Seconds | Moved, GB | Median user, s | Small graphs, s | ... at worst | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tidegraph | none | 47, 58, 52, 52, 50, 64 | 47 to 55 | 7 to 10 | 0.12 to 0.14 | 1.0 | 2027-01-06 05:59 |
| Tidegraph | kills and freezes | 60, 65, 73 | 64 to 67 | 9 to 10 | 0.17 to 0.20 | 4.2 | 2027-01-06 05:59 |
| Dask distributed | none | 173, 176, 176 | 234 to 248 | 52 to 54 | 0.56 to 0.61 | 23.9 |  |
| Tidegraph 0.1 | none | 119, 117, 118 | 239 to 246 | 28 to 30 | 0.12 to 0.18 | 1.2 | 2027-01-05 02:29 |

The tasks' own arithmetic would take 6 to 9 s. [The journal](shared-night.md) says where the rest goes, and has runs on quicker machines.

## The newest run of each kind

A share in *Rerun* was counted inside the tasks, and a number by the scheduler. The targets are right answers, no healthy worker given up, nothing stuck 60 s after a fault, and no
stall of the scheduler over 100 ms. With tasks of 100 ms and no fault, slots should be at least 80% busy and the
scheduler's core under half used. That core does not include the process that serves
a large cluster's sockets.

| Machines, workers | Run | Fault | Outcome | Slots busy | Rerun | Scheduler's core | Longest stall | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 99, 295 | 40,577 tasks, storm | holder killed | right, in 15 s |  | 36,860 | 23% | 132 ms | 2027-01-05 12:49 |
| 101, 800 | 2,000,000 tasks of 50 ms | none | right, in 144 s | 86% | 0 | 90% | 57 ms | 2027-01-05 01:31 |
| 101, 800 | 2,999,214 tasks, 60 clients | none | right, in 103 s |  | 0 | 95% | 134 ms | 2027-01-05 01:31 |
| 101, 100 | 200,000 tasks of 100 ms | 10% destroyed, and 30 s later 10% cut off for 45 s | right, in 229 s | 87% | 0.06% | 59% | 79 ms | 2027-01-05 12:10 |
| 101, 800 | 598,400 tasks of 50 ms | 25% lost with 30 s of notice | right, in 56 s | 66% | 0 | 84% | 56 ms | 2027-01-05 01:31 |
| 101, 800 | 598,400 tasks of 50 ms | 10% sending 2 s late from then on | right, in 51 s | 74% | 0 | 85% | 47 ms | 2027-01-05 01:31 |
| 101, 800 | 598,400 tasks of 50 ms | 10% frozen for 30 s | right, in 62 s | 60% | 17,648 | 75% | 43 ms | 2027-01-05 01:31 |
| 101, 800 | 598,400 tasks of 50 ms | 25% cut off for good, without notice | right, in 71 s | 53% | 22,371 | 71% | 68 ms | 2027-01-04 22:53 |
| 101, 800 | 598,400 tasks of 50 ms | the multiplexer killed | right, in 48 s | 78% | 0 | 94% | 99 ms | 2027-01-04 22:53 |
| 101, 301 | 40,601 tasks, storm | holder killed | right, in 9 s |  | 37,387 | 8% | 45 ms | 2027-01-05 01:31 |
| 101, 301 | 40,601 tasks, storm | holder frozen | right, in 25 s |  | 38,727 | 9% | 49 ms | 2027-01-04 19:44 |
| 101, 100 | anomaly of 50 GB, 69 GB sent | none | right, in 27 s |  | 0 | 40% | 24 ms | 2027-01-05 13:14 |
| 101, 100 | rechunk of 25 GB, 26 GB sent | none | right, in 12 s |  | 0 | 19% | 24 ms | 2027-01-05 13:14 |
| 101, 100 | anomaly of 50 GB, 72 GB sent | the scheduler killed and restarted | right, in 35 s |  | 0 | 45% | 118 ms | 2027-01-05 13:14 |
| 101, 90 | rechunk of 25 GB, 27 GB sent | none | right, in 10 s |  | 0 | 17% | 17 ms | 2027-01-05 12:10 |
| 101, 90 | anomaly of 50 GB, 109 GB sent | the scheduler killed and restarted | right, in 46 s |  | 0 | 44% | 102 ms | 2027-01-05 12:10 |
| 102, 1,000 | 2,000,000 tasks of 100 ms | three power cuts on the scheduler's machine | right, in 279 s | 72% | 0.00% | 96% | 275 ms | 2027-01-05 12:10 |
| 291, 290 | 149,640 tasks of 100 ms | none | right, in 53 s | 97% | 0 | 35% | 42 ms | 2027-01-04 23:06 |
| 291, 290 | 249,400 tasks of 100 ms | 10% destroyed, and 10% cut off for 30 s | right, in 107 s | 80% | 3,722 | 36% | 34 ms | 2027-01-04 23:06 |
| 1,000, 999 | 2,000,000 tasks of 100 ms, shared machines | none | **Failed.** TimeoutError: unfinished after 330 s |  | 0 | 53% | 57 ms | 2027-01-04 17:20 |
| 1,000, 999 | 500,000 tasks | 10% destroyed, and 10% cut off for 30 s | **Failed.** no result when the machines were released, about 2 minutes in |  |  |  |  | 2027-01-04 17:20 |

## Recovery

A large silent loss slows or stops a tightly coupled graph until the 15 s lease ends, since more and more
tasks need a value that a silent worker holds. A loss with notice causes no such stop. On the newest code, in the last panel but one,
losing a tenth in silence cost about a seventh of the remaining speed for that time.

## Scaling, and Dask

| Machines, workers | Run | Fault | Outcome | Slots busy | Rerun | Scheduler's core | Longest stall | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100, 800 | 320,000 tasks of 50 ms, shared machines | 25% killed | right, in 36 s | 55% | 30,003 | 96% | 77 ms | 2027-01-04 17:20 |
| 100, 800 | **Dask**, 320,000 tasks of 50 ms, shared machines | none | right, in 195 s | 10% |  |  |  | 2027-01-04 17:20 |
| 100, 800 | **Dask**, 320,000 tasks of 50 ms, shared machines | 25% killed | **Failed.** KilledWorker: Attempted to run task ('start-ea0157032d072f136884287706c783e9', 3517) on 4 different workers, but all those workers died while running it. |  |  |  |  | 2027-01-04 17:20 |
| 100, 800 | 320,000 tasks of 50 ms, shared machines | none | right, in 29 s | 69% | 0 | 98% | 77 ms | 2027-01-04 17:20 |

Dask ran without queuing or stealing, and with its default limit of three deaths a task. The two engines
shared the worker machines, which may have slowed both. Each scheduler had its own.

## Rechunks and joins

On 48 workers with a machine each, of one core and 4 GB, beside Dask distributed with P2P. Both used TLS, and
chunks of 50 MB. In the rows of 11:14, each run had other machines, and Dask's runs had the same ones. The newest rows are of two later
sets of machines, and their verdicts below are against those earlier runs of Dask. Traffic goes through
tunnels that use the machines' cores, and their speeds vary. `median` is a rechunk and a median over time, and
`rechunk-chain` is five rechunks. Memory is that of the whole machines, of which 20 to 22 GB is used before any graph.

| Work | Deaths | Seconds | Dask's | Sent, over the data | Dask sent | Peak, GB | Dask's peak | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median of 25 GB | none | 19.4, 19.4, 19.5 | 31.9, 27.9, 30.2 | 1.02 to 1.04 | 1.42 to 1.46 | 56 | 64 to 66 | 2027-01-05 11:14 |
| median of 50 GB | none | 35.2, 33.9, 35.3 | 47.6, 46.2, 48.5 | 1.01 | 1.40 to 1.46 | 51 to 52 | 62 | 2027-01-05 11:14 |
| median of 100 GB | none | 61.2, 60.6, 63.0 | unfinished | 1.00 to 1.01 |  | 53 to 55 |  | 2027-01-05 11:14 |
| median of 200 GB | none | 140.7, 133.6, 137.7 | 218.7, 217.6, unfinished | 1.00 | 1.39 to 1.45 | 57 to 58 | 87 to 90 | 2027-01-05 11:14 |
| median of 50 GB | none | 35.0, 35.4, 36.7, 39.1, 32.7 |  | 0.99 to 1.00 |  | 53 to 58 |  | 2027-01-05 19:34 |
| median of 25 GB | none | 19.4, 20.7, 17.6 | 31.2 | 1.00 | 1.56 | 57 to 58 | 67 | 2027-01-05 19:34 |
| median of 100 GB | none | 69.6, 66.9, 66.9 |  | 1.00 |  | 58 to 59 |  | 2027-01-05 19:34 |
| median of 200 GB | none | 155.2, 149.9, 150.6 |  | 1.00 to 1.04 |  | 56 to 59 |  | 2027-01-05 19:34 |
| rechunk-chain of 25 GB | none | 63.2, 63.2, 66.7 | 102.4, unfinished | 5.17 to 5.22 | 5.60 | 53 to 54 | 84 | 2027-01-05 11:14 |
| rechunk-chain of 25 GB | none | 68.9 |  | 4.99 |  | 54 |  | 2027-01-05 19:34 |
| skewed-join of 50 GB | none | 27.4, 26.4, 30.3 | 87.9, 93.8, 97.1 | 0.38 to 0.41 | 1.64 to 1.72 | 63 to 66 | 68 to 71 | 2027-01-05 11:14 |
| skewed-join of 50 GB | none | 30.9, 34.2, 30.5, 33.1 |  | 0.41 to 0.44 |  | 63 to 68 |  | 2027-01-05 19:34 |
| median of 50 GB | 5 killed and replaced before it began | 31.4, 36.9, 32.9 |  | 1.01 to 1.02 |  | 55 |  | 2027-01-05 11:14 |
| median of 50 GB | one killed and replaced every 10 s | 53.5, 70.8, 54.2 |  | 1.11 to 1.12 |  | 57 to 58 |  | 2027-01-05 11:14 |
| median of 50 GB | 5 killed and replaced earlier | 44.8, 35.4 |  | 1.04 to 1.05 |  | 58 |  | 2027-01-05 11:14 |
| median of 50 GB | 5 killed and replaced at about 3/4 | 54.6 |  | 1.09 |  | 57 |  | 2027-01-05 11:14 |
| median of 50 GB | 5 killed and replaced as it ended | 36.6 |  | 1.00 |  | 52 |  | 2027-01-05 19:34 |
| median of 50 GB | 5 killed and replaced at about 3/4 | 40.6, 40.5, 40.4 |  | 1.04 |  | 52 to 54 |  | 2027-01-05 19:34 |
| median of 50 GB | one killed and replaced every 10 s | 59.0, 57.7, 51.7 |  | 1.08 to 1.16 |  | 53 to 56 |  | 2027-01-05 19:34 |
| rechunk-chain of 25 GB | one killed and replaced every 10 s | 98.1, 96.0, 98.3 |  | 6.22 to 6.34 |  | 51 to 53 |  | 2027-01-05 11:14 |
| rechunk-chain of 25 GB | one killed and replaced every 10 s | 128.7, 107.5, 106.8 |  | 6.19 to 6.55 |  | 54 to 55 |  | 2027-01-05 19:34 |
| median of 50 GB, not waiting for newcomers | none | 40.8, 38.7 |  | 1.01 to 1.03 |  | 61 to 63 |  | 2027-01-05 11:47 |
| median of 50 GB, 276 workers, not waiting for newcomers | none | 54.6 |  | 1.28 |  | 348 |  | 2027-01-05 11:47 |
| median of 50 GB, not waiting for newcomers | 5 killed and replaced earlier | 42.8, 40.4 |  | 1.05 to 1.07 |  | 54 to 55 |  | 2027-01-05 11:47 |
| median of 50 GB, not waiting for newcomers | 5 killed and replaced at about 3/4 | 43.4, 46.2, 42.7, 41.3 |  | 1.05 to 1.06 |  | 54 to 55 |  | 2027-01-05 11:47 |
| median of 50 GB, pushing | none | 65.2, 60.8, 57.5 |  | 1.32 to 1.34 |  | 58 to 59 |  | 2027-01-05 11:14 |
| median of 50 GB, pushing | 5 killed and replaced earlier | 69.6, 74.6, 75.9 |  | 1.44 to 1.50 |  | 53 to 54 |  | 2027-01-05 11:14 |

| What | Target | Measured | Verdict |
|---|---|---|---|
| Speed against Dask | faster; 2 times is the aim | 1.3 to 1.6 times for a rechunk, and 2.9 for the join | met; the aim only in the join |
| Bytes sent, over the data's | 1.3 | 0.99 to 1.04 for each calm rechunk. The join's integers travel narrowed | met |
| Seconds a GB, from 25 to 100 GB | grows 1.3 times at most | 0.78, then 0.67 | met |
| A tenth killed at three quarters | 1.3 times the calm run | 1.15, against 35.0 and 35.4 s on the same machines | met |
| A death every 10 s | finishes; 1.5 times is the aim | 1.5 to 1.7 for one rechunk, and 1.6 to 1.9 for five | met, but not the aim |
| Peak memory | Dask's; half is the aim | 0.85 to 0.94 of it at 25 and 50 GB, 0.63 to 0.67 at 200 GB, and 0.91 to 1.00 in the join | met for rechunks; about level in the join |
| 20,000 chunks in and out | first task in 10 s; scheduler 100 MB larger | 1.7 to 2.0 s; 33 MB, and 37 after three runs. All took 8.3 to 9.9 s | met |

- In the newest rows, the first answer of each kind was [checked in full with NumPy](exchange.md#the-gates-measured-again), and the others were held to it.
  Dask ran once there, at 25 GB on the set that had the deaths. It agreed, and took 31.2 s and 67 GB, where it took 28 to 32 s and 64 to 66 GB before.
- In the rows of 11:14 every answer agreed with Dask's, except at 100 GB, where Dask did not finish and a fiftieth of the points were checked with numpy.
- Machines were lost during Dask's last runs, for a reason that is not known. That is why some are unfinished or absent, and why its bytes and memory
  are scaled up from 46 or 47 machines of the 49. Unscaled, its peak in the join is 64 to 68 GB, about the same as Tidegraph's.
- The network grew from 147 machines to 245 during Dask's runs of 50 GB, which may have cost its later runs some time and memory.
  An earlier round on 49 machines had Dask slower, but with peaks of 61 GB in the join and 74 at 200 GB.
- The rows for *not waiting for newcomers* are of a draft of [a later change](exchange.md#replacements-that-are-slow-to-start). Their machines were slower, had no run of Dask, and peaked at as much
  as Dask did elsewhere in their first run. *Pushing* is [a design that was dropped](exchange.md#pushing-against-pulling).
- **276 workers were slower than 48.** Moving the data took 21 s, and the rest was workers compiling the median, for which they had not been warmed up.

From these runs, `python -m benchmarks.parts.exchange_model` puts a rechunk and median of **15 TB on 800 such workers**
at about 12.5 minutes in chunks of 100 MB, and 11.7 in chunks of 250 MB, with 19 GB on each one's disk.
That is arithmetic. It assumes that the network and the disks keep their speed for each worker.
On 276 machines the network did not: the same arithmetic gives 6 s for those 21.

## The promises under real faults

The [chaos](../chaos/README.md) workload and its checker on a few machines, without the tasks that have
side effects.

| Workers | Faults | Graphs | Verdict | Worst recovery | Code of |
| --- | --- | --- | --- | --- | --- |
| 12 | 80 ms between two sites; 2 full, 1 one-way and 1 peers-only partition; 5% packet loss; power loss; 2 full disks; 2 clock jumps; a machine sending 3 s late; a worker machine and the scheduler's vanish | 2,350 | Passed. The first verdict on this record failed promise 5: the scheduler's return had been entered 0.22 s later than its own log says. The record was judged again with the logged time. The 28.6 s is a lower bound, since the next fault cut it short. The 38.9 s is for a graph submitted 0.07 s after the scheduler's return, which the checker's figure leaves out. | 39 s | 2027-01-05 01:05 |
| 12 | 80 ms between two sites; 2 full, 1 one-way and 1 peers-only partition; 5% packet loss; power loss | 1,295 | Passed. | 26 s | 2027-01-04 19:44 |
| 12 | a worker machine's disk, then the scheduler's, full for 25 s | 1,446 | Passed. | 14 s | 2027-01-04 19:44 |
| 12 | a worker machine's disk, then the scheduler's, full for 25 s | 1,437 | **Failed.** No wrong answer, but the checker failed it: seven graphs ended with an error that names the scheduler's full spool disk, and five logs have gaps, which also defeat its count of stored values and its replay without stale reports. |  | 2027-01-04 18:44 |
| 12 | a worker machine's disk, then the scheduler's, full for 25 s | 2,049 | **Failed.** No wrong answer, but the checker failed it: two graphs ended with an error that names the scheduler's full spool disk, and seven logs have gaps, which also defeat its count of stored values. |  | 2027-01-04 17:18 |
| 15 | 80 ms between two sites; 2 full, 2 one-way and 1 peers-only partition; 5% packet loss; power loss; 2 clock jumps; a worker machine and the scheduler machine destroyed | 2,413 | Passed. | 32 s | 2027-01-04 16:48 |
| 15 | partitions, packet loss, power loss, clock jumps | 0 | **Failed.** Abandoned: the chaos run replaced its clients' PYTHONPATH, so they could not start and there was no load. |  | 2027-01-04 16:43 |

## How much the machines varied

On 297 of the 1,000 machines, surveyed under load, one Python loop took 9.2 to 23.7 ms (median 12.0).
A machine's typical time to connect to the scheduler was 0.9 to 3.8 ms (median 1.9), and its worst of ten
1.8 to 45.4 ms (median 13.8). The single readings were not kept. Runs of different code mostly had
different machines, so differences of a quarter between them may mean little. Traffic went through tunnels
that use the machines' own cores. At 1,000 machines the network itself was faulty: within two minutes of
load, about a fifth of them were reported to have links that were missing, full or silent.

## Every other run

Newest first, with rehearsals and failures. [The journal](runs-on-many-machines.md) says what
changed between them.

| Machines, workers | Run | Fault | Outcome | Slots busy | Rerun | Scheduler's core | Longest stall | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101, 100 | anomaly of 50 GB, 69 GB sent | none | right, in 26 s |  | 0 | 39% | 26 ms | 2027-01-05 13:14 |
| 101, 100 | anomaly of 50 GB, 68 GB sent | none | right, in 27 s |  | 0 | 41% | 29 ms | 2027-01-05 13:14 |
| 101, 100 | anomaly of 50 GB, 107 GB sent | none | right, in 61 s |  | 0 | 12% | 19 ms | 2027-01-05 12:49 |
| 101, 100 | anomaly of 50 GB, 69 GB sent | none | right, in 33 s |  | 0 | 14% | 28 ms | 2027-01-05 12:49 |
| 100, 301 | 40,601 tasks, storm | holder killed | **Failed.** The driver waited for 300 peers, but a machine had been lost. |  |  |  |  | 2027-01-05 12:49 |
| 101, 100 | rechunk of 25 GB, 25 GB sent | none | right, in 10 s |  | 0 | 7% | 15 ms | 2027-01-05 12:38 |
| 101, 100 | anomaly of 50 GB, 125 GB sent | none | right, in 80 s |  | 0 | 14% | 16 ms | 2027-01-05 12:38 |
| 101, 100 | anomaly of 50 GB, 83 GB sent | the scheduler killed and restarted | right, in 35 s |  | 0 | 21% | 49 ms | 2027-01-05 12:38 |
| 101, 90 | rechunk of 25 GB, 8 GB sent | none | **Failed.** The benchmark's task imported pyarrow, which the workers lacked. |  | 0 | 15% | 18 ms | 2027-01-05 12:10 |
| 1, 720 | rechunk of 1 GB, shared machines | 10% frozen | right, in 5 s |  | 0 | 12% | 222 ms | 2027-01-05 12:01 |
| 1, 720 | anomaly of 2 GB, shared machines | none | **Failed.** GraphLost: on the overloaded machine the multiplexer stopped answering, and the client missed its lease |  | 0 | 10% | 846 ms | 2027-01-05 12:01 |
| 1, 800 | 198,400 tasks of 100 ms, shared machines | 10% killed | right, in 208 s | 12% | 0.24% | 15% | 1960 ms | 2027-01-05 12:01 |
| 1, 800 | rechunk of 1 GB, shared machines | none | right, in 13 s |  | 0 | 8% | 304 ms | 2027-01-05 11:48 |
| 1, 680 | anomaly of 2 GB, shared machines | none | **Failed.** SchedulerUnavailable: no answer within 4 s, while the workers were joining |  |  |  |  | 2027-01-05 11:48 |
| 1, 800 | 198,400 tasks of 100 ms, shared machines | none | **Failed.** SchedulerUnavailable: no answer within 4 s, while the workers were joining |  |  |  |  | 2027-01-05 11:48 |
| 101, 800 | 598,400 tasks of 50 ms | 10% frozen for 30 s | right, in 65 s | 57% | 10,110 | 80% | 43 ms | 2027-01-04 22:53 |
| 101, 800 | 2,999,214 tasks, 60 clients | none | right, in 103 s |  | 0 | 95% | 188 ms | 2027-01-04 22:53 |
| 101, 800 | 2,000,000 tasks of 50 ms | none | right, in 162 s | 77% | 0 | 90% | 66 ms | 2027-01-04 22:53 |
| 101, 800 | 2,999,287 tasks, 60 clients | none | right, in 168 s |  | 0 | 98% | 214 ms | 2027-01-04 22:23 |
| 101, 800 | 2,999,214 tasks, 60 clients | none | right, in 184 s |  | 0 | 98% | 250 ms | 2027-01-04 22:23 |
| 101, 800 | 598,400 tasks of 50 ms | none | right, in 61 s | 61% | 0 | 95% | 124 ms | 2027-01-04 22:23 |
| 101, 800 | 2,999,214 tasks, 60 clients, sockets in the scheduler's own process | none | right, in 198 s |  | 0 | 98% | 216 ms | 2027-01-04 22:23 |
| 101, 800 | 598,400 tasks of 50 ms, sockets in the scheduler's own process | none | right, in 76 s | 50% | 0 | 96% | 157 ms | 2027-01-04 22:23 |
| 101, 800 | 598,400 tasks of 50 ms, sockets in the scheduler's own process | none | right, in 73 s | 52% | 0 | 96% | 174 ms | 2027-01-04 22:23 |
| 101, 800 | 598,400 tasks of 50 ms | none | right, in 65 s | 57% | 0 | 93% | 120 ms | 2027-01-04 22:23 |
| 101, 800 | 598,400 tasks of 50 ms | none | right, in 60 s | 62% | 0 | 94% | 126 ms | 2027-01-04 22:23 |
| 101, 800 | 598,400 tasks of 50 ms, sockets in the scheduler's own process | none | **Failed.** SchedulerUnavailable: cannot reach the scheduler of CLUSTER_FILE: no answer within 4 s |  |  |  |  | 2027-01-04 22:23 |
| 101, 800 | 598,400 tasks of 50 ms | 25% lost with 30 s of notice | right, in 64 s | 59% | 0 | 99% | 111 ms | 2027-01-04 20:26 |
| 101, 800 | 598,400 tasks of 50 ms | 10% frozen for 30 s | right, in 75 s | 50% | 7,549 | 97% | 112 ms | 2027-01-04 20:26 |
| 101, 800 | 598,400 tasks of 50 ms | 25% cut off for good, without notice | right, in 82 s | 46% | 44,575 | 98% | 105 ms | 2027-01-04 20:26 |
| 101, 800 | 598,400 tasks of 50 ms | 25% lost with 30 s of notice | right, in 67 s | 56% | 0 | 96% | 106 ms | 2027-01-04 20:26 |
| 101, 800 | 598,400 tasks of 50 ms | 10% frozen for 30 s | right, in 83 s | 45% | 5,493 | 95% | 126 ms | 2027-01-04 20:26 |
| 101, 800 | 598,400 tasks of 50 ms | 25% cut off for good, without notice | right, in 93 s | 40% | 28,250 | 85% | 130 ms | 2027-01-04 20:26 |
| 291, 290 | 329,440 tasks of 100 ms | 10% destroyed, and 10% cut off for 30 s | right, in 151 s | 75% | 2,918 | 71% | 55 ms | 2027-01-04 20:11 |
| 291, 290 | 299,280 tasks of 100 ms | none | right, in 106 s | 98% | 0 | 79% | 61 ms | 2027-01-04 20:11 |
| 101, 800 | 598,400 tasks of 50 ms | 25% lost with 30 s of notice | right, in 76 s | 49% | 0 | 97% | 94 ms | 2027-01-04 19:44 |
| 101, 800 | 598,400 tasks of 50 ms | 10% frozen for 30 s | right, in 82 s | 45% | 10,242 | 98% | 116 ms | 2027-01-04 19:44 |
| 101, 800 | 598,400 tasks of 50 ms | 25% cut off for good, without notice | right, in 88 s | 43% | 35,835 | 98% | 99 ms | 2027-01-04 19:44 |
| 101, 800 | 598,400 tasks of 50 ms | 25% lost with 30 s of notice | right, in 66 s | 57% | 0 | 98% | 99 ms | 2027-01-04 19:44 |
| 101, 800 | 598,400 tasks of 50 ms | 10% frozen for 30 s | right, in 78 s | 48% | 9,313 | 97% | 97 ms | 2027-01-04 19:44 |
| 101, 800 | 598,400 tasks of 50 ms | 25% cut off for good, without notice | right, in 80 s | 47% | 37,331 | 87% | 83 ms | 2027-01-04 19:44 |
| 101, 800 | 2,000,000 tasks of 50 ms | none | right, in 169 s | 74% | 0 | 96% | 121 ms | 2027-01-04 19:44 |
| 101, 800 | 6,004,436 tasks, 60 clients | none | right, in 240 s |  | 0 | 94% | 282 ms | 2027-01-04 19:44 |
| 101, 301 | 40,601 tasks, storm | holder killed | right, in 10 s |  | 37,789 | 9% | 43 ms | 2027-01-04 19:44 |
| 291, 290 | 329,440 tasks of 100 ms | 10% destroyed, and 10% cut off for 30 s | right, in 147 s | 77% | 397 | 74% | 110 ms | 2027-01-04 18:44 |
| 291, 290 | 99,760 tasks of 100 ms | none | **Failed.** TimeoutError: unfinished after 90 s |  | 0 | 38% | 53 ms | 2027-01-04 18:44 |
| 291, 290 | 99,760 tasks of 100 ms | none | right, in 36 s | 95% | 0 | 70% | 100 ms | 2027-01-04 18:44 |
| 4, 24 | 99,640 tasks, 20 clients | none | right, in 2 s |  | 0 | 53% | 57 ms | 2027-01-04 18:44 |
| 4, 25 | 40,049 tasks, storm | holder killed | right, in 18 s |  | 40,000 | 16% | 33 ms | 2027-01-04 18:44 |
| 5, 4 | 2,000 tasks of 100 ms | 25% destroyed, and 25% cut off for 30 s | right, in 86 s | 58% | 12 | 5% | 18 ms | 2027-01-04 18:44 |
| 5, 4 | 112 tasks of 100 ms | none | right, in 3 s | 98% | 0 | 8% | 16 ms | 2027-01-04 18:44 |
| 5, 4 | 112 tasks of 100 ms | none | right, in 3 s | 97% | 0 | 4% | 16 ms | 2027-01-04 18:44 |
| 100, 100 | 30,000 tasks of 50 ms | none | right, in 16 s | 95% | 0 | 57% | 25 ms | 2027-01-04 17:20 |
| 100, 200 | 60,000 tasks of 50 ms | none | right, in 16 s | 94% | 0 | 76% | 37 ms | 2027-01-04 17:20 |
| 100, 400 | 120,000 tasks of 50 ms | none | right, in 16 s | 92% | 0 | 96% | 134 ms | 2027-01-04 17:20 |
| 100, 800 | 6,000,000 tasks, 60 clients, shared machines | half the workers drained, by a mistake in the schedule of runs | **Failed.** TimeoutError: unfinished after 120 s |  | 70,324 |  | 142 ms | 2027-01-04 17:20 |
| 100, 800 | 2,000,002 tasks of 0 ms, tree, shared machines | none | right, in 27 s |  | 0 | 91% | 67 ms | 2027-01-04 17:20 |
| 100, 800 | 600,000 tasks of 50 ms, shared machines | 10% frozen for 30 s | right, in 73 s | 52% | 9,879 | 84% | 88 ms | 2027-01-04 17:20 |
| 65, 325 | 60 clients, shared machines | none | **Failed.** SchedulerUnavailable: cannot reach the scheduler: no answer from HOST:7786 |  |  |  |  | 2027-01-04 17:20 |
| 66, 326 | 40,651 tasks, storm, shared machines | holder killed | **Failed.** SchedulerUnavailable: cannot reach the scheduler: no answer from HOST:7786 |  |  |  |  | 2027-01-04 17:20 |
| 101, 301 | 40,601 tasks, storm | holder killed | **Failed.** RuntimeError: peers joined before the holder had every key |  |  |  |  | 2027-01-04 17:20 |
| 100, 800 | 600,000 tasks of 50 ms | 25% lost with 30 s of notice | right, in 54 s | 70% | 0 | 93% | 71 ms | 2027-01-04 17:18 |
| 5, 800 | **Dask**, 60,000 tasks of 50 ms | none | right, in 39 s | 10% |  |  |  | 2027-01-04 17:18 |
| 100, 800 | 600,000 tasks of 50 ms | 25% cut off for good, without notice | right, in 106 s | 36% | 124,002 | 61% | 56 ms | 2027-01-04 17:18 |
| 8, 800 | 2,000,000 tasks of 50 ms | none | right, in 174 s | 72% | 0 | 90% | 111 ms | 2027-01-04 17:18 |
| 105, 0 |  | none | **Failed.** The machines could not be had. |  |  |  |  | 2027-01-04 17:07 |
| 206, 0 |  | none | **Failed.** The machines could not be had. |  |  |  |  | 2027-01-04 16:53 |
