# Configuring the peers for the benchmarks

A ratio to Dask or Ray means little if they run on defaults that a practised user would change.
So each was tried with the settings that might matter, before any comparison was made.

Dask distributed 2026.11, Ray 2.61, Python 3.11, 32 cores. **The machine was shared throughout**,
at load averages of 10 to 30, and the same configuration moved by 10 to 20% between runs. Only
larger differences count. The flags remain in `benchmarks/support/engines.py`, for trying on a quiet
machine.

## Dask on tiny tasks

Tasks a second: 20,000 zero-work tasks, 8 B values, 16 workers, median of two or three runs, with
the three shapes running at the same time. Each row is "quiet, no GC" plus what it names.

| Settings | tree | stencil | shuffle |
|---|---|---|---|
| (Stock) | 1,688 | 1,449 | 2,844 |
| (Quiet only: no profiler, GIL monitor or transition log) | 1,731 | 1,568 | 2,886 |
| Quiet, no GC on the scheduler or client, workers' heaps frozen: **`dask`** | 1,924 | 1,554 | 3,757 |
| No work stealing | 1,774 | 1,760 | 3,247 |
| No active memory manager | 2,202 | 2,239 | 3,082 |
| uvloop | 2,337 | 2,398 | 3,315 |
| 4 processes of 4 threads | 2,067 | 2,018 | 3,312 |
| No queuing | 4,535 | 3,226 | 3,428 |
| No queuing, again | 4,030 | 2,717 | 3,441 |
| ... scheduler in its own process | 4,465 | 3,036 | 4,026 |
| ... and uvloop | 4,322 | 2,806 | 3,920 |
| ... and no stealing or memory manager | 4,520 | 3,838 | 4,143 |

We expected the garbage collector to matter most. Queuing did: with one thread a worker, holding
root tasks back costs a round trip for each, and turning it off doubles the rate on tree and stencil.
A comparison with stock Dask would have overstated our lead by more than two times.

`dask+lean` is the last row without uvloop, which made no difference. It is not best everywhere.
In these runs the scheduler shares the client's process:

| Tasks a second | `dask` | No queuing | ... and no stealing or memory manager |
|---|---|---|---|
| random, 8,000 tasks, 1 kB | 2,654 | 2,592 | 2,340 |
| heavy, 8,000 tasks, 1 kB | 2,123 | 1,903 | 2,017 |
| xarray, 13,000 tasks, 1 kB | 1,690 | 2,766 | 3,051 |
| tree, 2,000 tasks, 1 MB | 1,718 | 3,875 | 2,810 |
| stencil, 2,000 tasks, 1 MB | 1,165 | 2,853 | 2,690 |
| shuffle, 2,000 tasks, 1 MB | 2,008 | 1,992 | 2,165 |

So `compare` runs both `dask` and `dask+lean`, and takes whichever was faster for each case.

One mistake: `SubprocessCluster` passes the configuration to its workers but not to its scheduler.
"No queuing" there first gave 1,828 on tree, because queuing was still on. The configuration now
goes through the environment. The dashboard was not tried: Bokeh is not installed, so it is off
in every row.

## Dask on real data

Seconds (peak GB): 4 workers of 1.5 GB, 0.4 GB of input (0.6 for the rechunk), one run each.
All but the first row have the scheduler in its own process.

| Settings | climatology, 1 MB | 50 MB | rechunk, 1 MB | 50 MB | join, 1 MB | 50 MB |
|---|---|---|---|---|---|---|
| **`dask`**: P2P where Dask chooses it | 4.2 (0.8) | 2.0 (1.4) | 3.9 (1.7) | 1.6 (1.9) | 12.3 (0.9) | 3.0 (2.6) |
| Scheduler in its own process | 4.0 (1.1) | 2.2 (3.5) | 4.0 (2.4) | 1.4 (2.3) | 12.2 (1.5) | 4.7 (2.8) |
| One process of 4 threads | 10.1 (0.5) | 3.8 (1.1) | 7.9 (1.5) | 1.8 (1.6) | over 40 | 5.5 (3.0) |
| P2P always | 4.8 (1.1) | 3.1 (1.7) | 3.8 (2.2) | 1.3 (2.3) | 13.9 (1.7) | 3.5 (2.7) |
| P2P never | 5.3 (1.1) | 2.1 (1.7) | 5.0 (3.7) | 1.3 (2.1) | 18.3 (2.5) | 1.9 (2.6) |
| No queuing | 4.5 (1.4) | 3.6 (2.7) | 3.5 (2.3) | 1.2 (2.3) | 12.1 (1.3) | 3.0 (4.0) |

Here the separate scheduler only adds memory, and threads save memory but lose time. `data` runs
`dask`, and `dask+no-p2p`, which won the join of large partitions. These inputs fit in memory;
the order may differ for one that does not.

## Ray

Tasks a second, on the same graphs as the first table.

| Settings | tree | stencil | shuffle |
|---|---|---|---|
| Native tasks, no dashboard: **`ray`** | 8,050 | 5,885 | 7,158 |
| ... again | 8,191 | 5,508 | 6,124 |
| No task events or metrics | 8,024 | 5,438 | 5,576 |
| No GC in the driver | 6,259 | 5,742 | 5,717 |
| No lineage (`max_retries=0`) | 6,737 | 6,193 | 6,215 |
| Dask-on-Ray, no task events or metrics | 575 | 540 | 540 |

No setting reliably beat the defaults. Dask-on-Ray is ten times slower than calling each function
as a Ray task, so the benchmark does the latter, and drops each reference after its last reader.
Values of 64 kB and more are NumPy arrays, which Ray maps without copying. Ray's token
authentication stays on, as Tidegraph's does.

## Measuring memory and traffic

Each engine's own counters mean different things, so both are measured from outside. Summed resident
sizes would count shared pages many times, and proportional sizes miss shared memory that nothing
has mapped, which is where a store may keep idle values. The figure is therefore proportional size
without shared memory, plus each segment that the processes have open or mapped, counted once.
At first it used the growth of the machine's shared memory, which included other people's.

Loopback traffic still belongs to the whole machine. Beside other work, one climatology appeared to
move 1.0 GB in one run and 9.0 GB in another: that column needs an idle machine.
