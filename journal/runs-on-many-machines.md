# The runs on many machines, commit by commit

These notes go up to 577b56e, and are not kept current. [Later tables](tables-of-many-machines.md) go up to e273d4d.

Tidegraph has finished large graphs on 800 workers on 100 virtual machines, and on 290 workers with a
machine each, with encryption on and every answer checked against a serial run. **No graph has
finished on 1,000 machines.** That size was tried once, with older code. The likely cause of the
failure has since been treated, but **the fixes were confirmed only on 291 machines.**

| Target | Present state |
|---|---|
| The promises hold under real partitions, loss, a power loss and full disks | met, on 6 machines |
| A storm, 60 clients, 2 million tasks and mass losses give right answers | met, on 800 workers; the storm on 301 |
| No healthy worker is given up, and nothing is stuck 60 s after a fault | met, on 101 and 291 machines |
| With 100 ms tasks, slots are at least 80% busy | met on 291 (97%); **missed on 1,000** |
| ... and the scheduler's core is under half used | met on 291 (35%, and 14% of a second core); **not shown on 1,000** |
| The scheduler never stalls for over 100 ms | met in five runs of the last six; **134 ms** with 60 clients |

`benchmarks/results/machines.json` has each run with its commit, failed ones included. Each figure
is from a single run. Unless a row says otherwise, the graph is a stencil of sleeping tasks with 1 kB
values, in which each task reads three others. The last full set of runs is of 3a4ac5b and
b08134e. The next section repeats most of it on later code, of which df89011 is the latest run here. All the rest is older.

## The later code

Since the runs further down, a [second process](switchboard.md) has taken over the scheduler's sockets. On
one set of machines that cut 600,000 tasks from 73 and 76 s to 60, 65 and 61. The runs here had other machines
and later code, and ran the stencil about a quarter faster. All were right, and only workers that met a fault were given up.

| Machines, commit | Run | Seconds | Rerun | Scheduler's core, and its switchboard's | Longest stall |
|---|---|---|---|---|---|
| 101, 4ff5008 | 2 million tasks of 50 ms; 800 slots, 77% busy | 162 | 0 | 90%, 42% | 67 ms |
| | 60 clients, with 50,000 instant tasks each | 103 | 0 | 95%, 29% | 189 ms |
| | 600,000 tasks of 50 ms; the switchboard killed | 48 | 0 | 94% | 99 ms |
| | ... 10 machines frozen for 30 s | 65 | 10,110 | 80%, 39% | 43 ms |
| | ... 25 machines cut off without notice | 71 | 22,371 | 71%, 33% | 68 ms |
| 101 others, df89011 | 2 million tasks of 50 ms; 800 slots, 87% busy | 144 | 0 | 90%, 44% | 57 ms |
| | 60 clients, with 50,000 instant tasks each | 103 | 0 | 95%, 31% | 134 ms |
| | 600,000 tasks of 50 ms; 10 machines frozen for 30 s | 62 | 17,648 | 75%, 40% | 43 ms |
| | ... 10 machines send everything [2 s late](late-workers.md) | 51 | 0 | 85%, 43% | 47 ms |
| | ... 25 machines lost with notice | 56 | 0 | 83%, 41% | 56 ms |
| | The storm: 40,000 values, 300 peers, the holder killed | 8.6 | 37,387 | 8%, 4% | 45 ms |
| 291, a3b210d | 150,000 tasks of 100 ms; 290 slots, 97% busy | 53 | 0 | 35%, 14% | 42 ms |
| | 250,000; 10% destroyed, and 10% cut off for 30 s | 107 | 3,722 | 36%, 15% | 34 ms |

At 4ff5008 the 2 million tasks ran at 14,300 a second, of a possible 16,000, between a slow start and a tail of about 15 s
each. Nothing in df89011 was meant to speed that up, so its 144 s probably shows better machines.
All 290 workers joined within 2 s. In one run without the switchboard, a client was refused while 800 joined.

## A few machines

The [chaos](../chaos/README.md) workload and its checker, without the tasks that have side effects:

| Commit | Workers | Faults | Graphs | Verdict | Worst recovery |
|---|---|---|---|---|---|
| 31c8f57 | 12 | all of those below, in one run, and a machine that sends 3 s late. Machines vanished by a partition and the end of their processes | 2,350 | passed, see below | 39 s, see below |
| 3a4ac5b | 12 | a worker's disk and then the scheduler's, full for 25 s | 1,446 | passed | 14 s |
| 3a4ac5b | 12 | two sites 80 ms apart; full, one-way and peers-only partitions; 5% packet loss; a power loss | 1,295 | passed | 26 s |
| 79a88fe, older | 15 | those of the row above; clock jumps of an hour and a day; a worker's machine and then the scheduler's destroyed | 2,413 | passed | 32 s |

Every log replayed, those of lost machines from their shipped copies. Submissions to the vanished scheduler
were refused within 4.3 s. **The first verdict on 31c8f57's record failed promise 5,** because the scheduler's return
had been [entered 0.22 s late](changed-checks.md). Its 39 s are those of a graph submitted 0.07 s after that
return. The checker leaves that graph out and prints 28.6 s, for one that was still open when the next fault began.
The full disks **failed the checker twice** before 736cd1f: no
answer was wrong, but graphs ended with an error naming the spool disk, and logs had gaps.

## 100 machines, 800 workers

Eight workers shared each one-core machine, and the scheduler had a machine with the clients. All
runs at 3a4ac5b were right, and only workers that met a fault were given up.

| Run | At 3a4ac5b | Scheduler's core | Longest stall | Older code (3f945bf, 91a30d1) |
|---|---|---|---|---|
| 2 million tasks of 50 ms | 169 s; slots 74% busy | 96% | 121 ms | 174 s, on 8 larger machines |
| 60 clients, with 100,000 instant tasks each | 240 s; the first done in 193 s | 94% | 282 ms | timed out, overlapped by a drain |
| 600,000 tasks of 50 ms; 25 machines cut off without notice | 80 s; 37,331 rerun | 87% | 83 ms | 106 s; 124,002 rerun |
| ... 25 machines lost with notice | 66 s; none rerun | 98% | 99 ms | 54 s; none rerun |
| ... 10 machines frozen for 30 s | 78 s; 9,313 rerun | 97% | 97 ms | 73 s; 9,879 rerun |

The scheduler's core was the limit here, at about 12,000 stencil tasks a second. A profiler sampled it
for 20 s of the first run. The last two rows are slower than before: late in both, the rate halved
while that core stayed full.

Since 6e3db4d a graph's [bands](bands.md) end when a worker comes or goes. **That cured the
fall after a loss with notice, but only eased it after a silent loss or a freeze.** Both commits ran the
three faults on one new set of machines. All nine runs were right, and gave up only faulted workers. The
*late rate* is tasks a second over 15 s near the end; before the faults it was 10,000 to 12,600.

| Fault | Commit | Workers joined | Seconds | Late rate | Rerun | Requests to the relay | Longest stall |
|---|---|---|---|---|---|---|---|
| 25% lost with notice | 3a4ac5b | by machine | 76 | 4,800 | 0 | 18,253 | 94 ms |
| | 6e3db4d | by machine | 64 | 9,700 | 0 | 15,132 | 111 ms |
| | 6e3db4d | shuffled | 67 | 9,100 | 0 | 13,277 | 106 ms |
| 10% frozen for 30 s | 3a4ac5b | by machine | 82 | 4,700 | 10,242 | 72,652 | 116 ms |
| | 6e3db4d | by machine | 75 | 5,500 | 7,549 | 26,503 | 113 ms |
| | 6e3db4d | shuffled | 83 | 7,300 | 5,493 | 59,654 | 126 ms |
| 25% cut off without notice | 3a4ac5b | by machine | 88 | 3,500 | 35,835 | 111,195 | 99 ms |
| | 6e3db4d | by machine | 82 | 5,000 | 44,575 | 66,812 | 105 ms |
| | 6e3db4d | shuffled | 93 | 9,100 | 28,250 | 67,164 | 131 ms |

Bands are dealt in the order of joining, which so decides whether the lost workers are neighbours in the
grid. Compare only rows with the same order: [it mattered as much as the commit](real-machines.md).

In the storm, one worker holds 40,000 values (4 GB) and fails while 300 others fetch from it. It had
no result on this many machines before 3a4ac5b, since one attempt
started its peers too early and another could not reach its scheduler.

| The holder is | Noticed after | Recomputing after | Right answer after | `Unreachable` reports | Longest stall |
|---|---|---|---|---|---|
| killed | 0.68 s | 0.73 s | 10.3 s | 298 | 43 ms |
| frozen | 16.8 s | 16.9 s | 24.6 s | 300 | 49 ms |

### Scaling, and Dask

Tidegraph's points at 290 and 800 workers are of b08134e and df89011. The rest of this section is of
91a30d1, where slots were 92 to 95% busy up to 400 workers.

| Run, on 800 workers | Tidegraph | Dask distributed |
|---|---|---|
| 2 million instant tasks, as a tree | 27 s | |
| 320,000 tasks of 50 ms | 29 s | 195 s |
| ... and the workers of 25 machines killed | 36 s | `KilledWorker` |

Dask ran without queuing or stealing, and with its default limit of three deaths a task. Its size
was chosen from a smaller trial; it might finish half as much again in five minutes. Its runs shared
the worker machines with Tidegraph's, which may have slowed both. Each scheduler had its own machine.

## 291 machines

Each of 290 machines had one worker, and tasks took 100 ms. At b08134e all joined within 2 s.

| Commit | Tasks | Fault | Outcome | Slots busy | Scheduler's core | Longest stall |
|---|---|---|---|---|---|---|
| b08134e | 299,280 | none | right, in 106 s | 97% | 79% | 61 ms |
| b08134e | 329,440 | 10% destroyed, and 10% cut off for 30 s | right, in 151 s; 2,918 rerun | 75% of the first 290 | 71% | 55 ms |
| 8f0e730, older | 99,760 | none | right, in 36 s | 95% | 70% | 100 ms |
| 8f0e730, older | 329,440 | as above | right, in 147 s; 397 rerun | 77% of the first 290 | 74% | 110 ms |
| 6a6f6df, older | 99,760 | none | **54 tasks left after 90 s** | 38% | 38% | 53 ms |

From 8f0e730 a slow fetch also [asks the relay](bad-links.md), and b08134e also
[keeps a grid's columns in place](bands.md). In its run without faults, 29 sampled workers
fetched from 8 to 28 peers each (median 15), and the relay was asked 206 times, against 17,900 in a
run a third as long at 8f0e730. The networks differed, though: 5 to 12 machines were reported to have
faulty links during the older runs, and none during b08134e's.

In its run with faults, only the 58 destroyed and cut-off workers were given up. All 29 of the
latter had rejoined 3 s after the network healed, and from 20 s after that about 95% of the live slots were
busy until the graph ran out. In the older run, one of the 29 could open no connection afterwards.

## 1,000 machines, older code only

These runs are of 91a30d1. One machine could not be set up. The other 999 workers joined within 3 s.

| Tasks of 100 ms | Fault | Outcome | Scheduler's core | Longest stall | Workers given up |
|---|---|---|---|---|---|
| 2,000,000 | none | **unfinished** after 330 s, with 869,129 done | 53% | 57 ms | 0 |
| 500,000 | 10% destroyed, and 10% cut off for 30 s | **no result** when the machines were released, about 2 minutes in | | | 199 |

The rate fell from 7,700 tasks a second to about 2,200 as links between machines failed (see below),
and 108,000 fetches went through the scheduler's relay. Links like these cause such a fall
[on one machine](bad-links.md) too, and did on 291. The second graph was a quarter of the
intended size, and recovery from its faults was not shown. Only the destroyed and cut-off workers
were given up, and all 100 of the latter rejoined. About a tenth of the machines also ran the
simulator at low priority, and 66 a storm.

## Recovery

The first and fifth panels are of 4ff5008, the fourth of a3b210d, and the others of df89011. A large silent loss slows or stops a
tightly coupled graph until the 15 s lease ends, since more and more tasks need a value that a silent worker
holds. A loss with notice causes no such stop. The third panel ends slowly because the columns that
waited [are the critical path](bands.md). The last probably does for the same reason.

## How much the machines varied

On 297 of the 1,000 machines, surveyed under load, one Python loop took 9.2 to 23.7 ms (median 12.0).
A machine's typical time to connect to the scheduler was 0.9 to 3.8 ms (median 1.9),
and its worst of ten 1.8 to 45.4 ms (median 13.8). The single readings were not kept. Older and last runs
had different machines, so differences of a quarter between them may mean little. Traffic went through tunnels that use the machines' own
cores. At 1,000 machines the network itself was faulty: within two minutes of load, about a fifth of
them were reported to have links that were missing, full or silent.
