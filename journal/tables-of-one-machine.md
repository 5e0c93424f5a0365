# Tables of the runs on one machine

These were pages of the manual up to e273d4d, and are not kept current. [Performance](../docs/performance.md) is.

These are runs on one 32-core AMD EPYC virtual machine at a time. [Many machines](tables-of-many-machines.md) has
those on real clusters. Every answer was checked, time runs from the call to the result, and event
logs, fingerprints and authentication were on.

**Which code.** *Code of* is the date, in UTC, of the commit that was measured. Unless that is the newest
commit, the figure is from an earlier version and has not been taken again. There are two baselines: the
*first version*, 6ea1162, and *version 0.1*, 577b56e of 2027-01-05 02:29, which has none of the changes that the
changelog lists as unreleased. The tables and charts are generated from
[benchmarks/results/](../benchmarks/results), which has each run's commit. Those between version 0.1 and
the figures' newest date [cannot be checked out](landing.md#the-history).

**Noise.** The same code has differed by up to 1.5 times between machines, and some runs shared theirs.
So runs are listed singly, the worse ones too, and small differences mean little.
[The journal](runs-on-one-machine.md) has their circumstances.

## The real night

Sixty users [each run one analysis](../benchmarks/README.md#the-analyses), all at once and of uneven sizes, on 16 workers of one slot and 2 GB. A fault begins every 5 s:
deaths, memory pressure, notices, pauses and freezes. So a slower engine meets more of them. Cells give each run's seconds to the last answer. Runs were cut off at 200 s.

| Engine | With faults | Calm | Median user, with faults | Peak GB | Code of |
| --- | --- | --- | --- | --- | --- |
| Tidegraph 0.1 | 197, 118 |  | 50.6, 46.4 | 22.6 | 2027-01-05 02:29 |
| Dask distributed | over 200 (39 unfinished), over 200 (28 unfinished) |  | over 200, 160 | 21.3 |  |
| ... without P2P | over 200 (19 unfinished) |  | 106 | 20.3 |  |
| Tidegraph | 34.6, 28.0, 28.8 | 31.0, 31.5, 25.5 | 15.8, 13.7, 15.5 | 20.9 | 2027-01-05 12:54 |

The targets are 1.5 times the speed of both Dask and version 0.1, and at most 1.3 times the calm run, allowing for lost slots. All three are met: the last
was 1.05, 0.84 and 1.07. Tidegraph's runs were on another machine than the rest. On theirs, slightly earlier code took 65, 60 and 50 s, and missed
the last target at 1.37. [The journal](real-night.md#results) has both sets, and [many machines](tables-of-many-machines.md) a larger night, where the lead is smaller.

## Twelve analyses

[These](../benchmarks/README.md#the-analyses) read up to 800 MB of compressed Zarr or netCDF, on four workers of one slot. The *floor* is
the processor time inside the tasks of a serial run, over four. Cells give each run's seconds, and in brackets the median peak of memory in GB.
Ratios are of medians. Six clusters ran at a time on an otherwise quiet machine, with five cores each. Every slot had compiled its numba kernels beforehand.

| Chunks | What | Figure | Target | Verdict | Code of |
| --- | --- | --- | --- | --- | --- |
| 1 MB | Small chunks over the floor, median | 1.07 | at most 1.8 | met | 2027-01-06 05:59 |
| 1 MB | Speed against the fastest peer, worst | 1.51 | at least 0.95 | met | 2027-01-06 05:59 |
| 1 MB | Speed against the fastest peer, median | 2.54 |  |  | 2027-01-06 05:59 |
| 1 MB | Peak memory against Dask distributed, worst | 1.44 | at most 1 | **missed** | 2027-01-06 05:59 |
| 50 MB | Large chunks over the floor, median | 1.53 | at most 1.4 | **missed** | 2027-01-06 05:59 |
| 50 MB | Speed against the fastest peer, worst | 0.71 | at least 0.95 | **missed** | 2027-01-06 05:59 |
| 50 MB | Speed against the fastest peer, median | 0.94 |  |  | 2027-01-06 05:59 |
| 50 MB | Peak memory against Dask distributed, worst | 1.42 | at most 1 | **missed** | 2027-01-06 05:59 |

With 1 MB chunks. Tidegraph can beat the floor: it reads whole chunks of Zarr more cheaply than the serial run does.

| Analysis | Tidegraph | Dask | Dask's threads | Frisky | Over the floor | Speed against the fastest | Memory against Dask |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rolling-climatology | 15.55, 14.08, 14.65 (2.88) | timeout | 75.22, 83.89, timeout (1.09) | 47.37, 44.17, 51.25 (4.85) | 2.13 | 3.23 |  |
| anomaly | 2.93, 2.92, 2.80 (1.70) | 19.95, 17.73, 19.93 (1.31) | 8.41, 8.56, 7.50 (0.50) | 10.12, 10.89, 11.37 (2.88) | 1.31 | 2.88 | 1.30 |
| quadratic-means | 0.85, 0.88, 0.70 (1.05) | 4.82, 4.99, 4.92 (0.81) | 2.89, 3.06, 2.74 (0.20) | 3.65, 3.97, 4.04 (0.92) | 1.13 | 3.40 | 1.30 |
| vorticity | 1.03, 0.99, 1.17 (1.03) | 7.45, 7.73, 7.37 (0.82) | 4.11, 3.63, 3.66 (0.22) | 4.24, 3.81, 4.14 (0.92) | 0.90 | 3.55 | 1.26 |
| quantiles | 1.48, 1.59, 1.41 (0.90) | 4.22, 4.56, 4.49 (0.80) | 3.62, 3.10, 3.48 (0.18) | 3.43, 3.41, 3.56 (0.85) | 0.69 | 2.32 | 1.12 |
| regional-means | 1.37, 1.15, 1.42 (1.14) | 8.91, 7.39, 7.18 (1.03) | 7.26, 5.50, 4.72 (0.26) | 3.61, 3.56, 3.46 (1.07) | 0.79 | 2.60 | 1.11 |
| resample | 2.57, 2.47, 2.51 (1.18) | 8.11, 7.41, 6.94 (1.03) | 4.19, 4.59, 4.23 (0.27) | 5.34, 4.99, 4.63 (1.09) | 1.00 | 1.69 | 1.15 |
| regrid | 1.74, 1.28, 1.40 (0.96) | 4.94, 5.01, 4.42 (0.80) | 3.26, 3.48, 3.66 (0.20) | 3.92, 3.55, 3.26 (0.87) | 0.97 | 2.49 | 1.20 |
| hot-spells | 1.29, 1.26, 1.33 (2.05) | 4.57, 4.62, 5.70 (1.42) | 2.23, 2.57, 1.96 (0.34) | 3.41, 2.28, 2.69 (1.74) | 1.98 | 1.73 | 1.44 |
| netcdf-files | 0.56, 0.49, 0.55 (1.17) | 2.26, 2.14, 1.97 (1.31) | 1.47, 1.41, 1.46 (0.52) | 0.83, 0.79, 0.92 (1.03) | 2.00 | 1.51 | 0.89 |
| median | 3.21, 3.08, 2.90 (2.01) | 8.25, 7.77, 8.07 (2.61) | 5.80, 5.95, 4.98 (1.34) | 8.06, 7.25, 6.56 (3.46) | 1.58 | 1.88 | 0.77 |
| join | 1.45, 1.39, 1.43 (1.20) | 6.23, 6.11, 5.59 (0.99) | 20.81, 21.77, 23.76 (0.71) | 4.92, 4.48, 4.45 (1.54) | 0.63 | 3.13 | 1.21 |

With 50 MB chunks. These runs have 16 chunks at most, and so are largely a start and an end. [With four times the data](../benchmarks/results/yardstick-full-size.csv)
the median is 1.22 times the floor, the worst speed is 0.74 of the fastest peer's, and the worst peak is 1.71 times Dask's.

| Analysis | Tidegraph | Dask | Dask's threads | Frisky | Over the floor | Speed against the fastest | Memory against Dask |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rolling-climatology | 2.97, 2.84, 2.12 (3.03) | 4.60, 5.06, 4.15 (2.14) | 2.69, 2.15, 2.22 (2.14) | 4.37, 4.22, 3.75 (2.28) | 2.23 | 0.78 | 1.42 |
| anomaly | 1.21, 1.17, 1.36 (2.12) | 3.56, 4.01, 4.00 (1.96) | 1.65, 1.63, 1.78 (1.32) | 2.91, 3.22, 3.21 (2.23) | 1.56 | 1.36 | 1.08 |
| quadratic-means | 0.68, 0.98, 0.74 (1.57) | 1.30, 1.08, 1.01 (1.73) | 1.38, 0.87, 0.94 (0.72) | 1.10, 1.45, 0.74 (1.55) | 1.33 | 1.27 | 0.91 |
| vorticity | 1.02, 0.96, 0.83 (1.88) | 1.67, 1.12, 1.37 (1.95) | 1.17, 1.17, 0.94 (0.86) | 1.05, 1.38, 0.98 (1.82) | 1.64 | 1.09 | 0.96 |
| quantiles | 1.39, 1.35, 1.36 (1.35) | 1.70, 1.97, 1.96 (1.35) | 1.73, 1.57, 1.80 (0.66) | 2.10, 2.00, 2.17 (1.38) | 1.04 | 1.27 | 1.00 |
| regional-means | 0.57, 0.54, 0.53 (1.29) | 0.97, 0.91, 0.77 (1.21) | 0.70, 0.82, 0.64 (0.56) | 0.67, 0.65, 0.70 (1.22) | 0.98 | 1.24 | 1.07 |
| resample | 1.11, 0.98, 0.95 (1.78) | 1.17, 1.03, 1.29 (1.52) | 1.20, 0.88, 0.92 (0.63) | 1.01, 0.99, 1.06 (1.63) | 1.57 | 0.94 | 1.17 |
| regrid | 0.95, 0.88, 0.98 (1.28) | 1.30, 1.05, 1.07 (1.09) | 1.25, 1.00, 1.03 (0.70) | 1.25, 0.86, 0.90 (1.10) | 1.50 | 0.95 | 1.17 |
| hot-spells | 1.28, 0.79, 0.75 (2.62) | 1.97, 0.99, 1.11 (2.44) | 1.00, 0.57, 0.68 (1.29) | 1.28, 0.95, 0.71 (2.42) | 1.39 | 0.86 | 1.07 |
| netcdf-files | 0.60, 0.41, 0.28 (1.36) | 0.35, 0.77, 0.35 (1.14) | 0.72, 0.70, 0.66 (0.46) | 0.30, 0.30, 0.52 (1.20) | 2.25 | 0.73 | 1.19 |
| median | 2.22, 2.25, 2.40 (2.55) | 3.58, 2.73, 3.44 (2.63) | 2.42, 2.06, 1.92 (2.07) | 3.84, 3.51, 3.31 (3.23) | 1.37 | 0.92 | 0.97 |
| join | 0.73, 0.58, 0.66 (1.59) | 0.59, 0.62, 0.52 (1.48) | 0.62, 0.46, 0.47 (0.92) | 0.95, 0.69, 0.74 (1.53) | 2.28 | 0.71 | 1.07 |

Large chunks gain from huge pages. Executors get them if Linux's transparent huge pages are not `never`, and shared values from Linux 6.1.
[The journal](yardstick.md) says why the targets that are missed are missed.

## Two million xarray tasks

One graph on 16 workers, in one run. Its answer was that of a serial run, which took 16 minutes and gave the floor of 14.2 s.

| What | Target | Newest runs | Verdict | Code of | Earlier code | First version |
| --- | --- | --- | --- | --- | --- | --- |
| Call to the first task, s | at most 20 | 4.1 | met | 2027-01-06 05:59 | 4.2 |  |
| Call to the answer, s |  | 21.7 |  | 2027-01-06 05:59 | 36.6 |  |
| ... over the floor | at most 4 | 1.53 | met | 2027-01-06 05:59 |  |  |
| The client's memory beyond the collection, GB | at most 1 | 0.43 | met | 2027-01-06 05:59 | 0.41 |  |

## Beside version 0.1

The two versions took turns on one quiet machine. The target is to be no more than 5% worse, and misses are in bold.
[The journal](runs-of-the-rebuilt-scheduler.md#everyday-figures) has the commands.

| What | Version 0.1 | Now | Change of the median | Code of |
| --- | --- | --- | --- | --- |
| Tree, thousand tasks/s | 189, 196, 166 | 194, 190, 170 | +1% | 2027-01-05 12:32 |
| Stencil, thousand tasks/s | 112, 114, 93 | 111, 105, 90 | **-6%** | 2027-01-05 12:32 |
| Shuffle, thousand tasks/s | 123, 128, 121 | 140, 129, 124 | +5% | 2027-01-05 12:32 |
| Random graph, thousand tasks/s | 93, 90, 85 | 94, 91, 88 | +1% | 2027-01-05 12:32 |
| Climatology of 0.8 GB in 1 MB chunks, s | 5.59, 4.98 | 3.79, 3.76 | -29% | 2027-01-05 12:32 |
| Its peak, GB | 1.20, 1.20 | 1.36, 1.37 | **+14%** | 2027-01-05 12:32 |
| The same in 100 MB chunks, s | 2.79, 1.71 | 1.32, 1.36 | -40% | 2027-01-05 12:32 |
| Its peak, GB | 2.73, 2.60 | 2.46, 2.29 | -11% | 2027-01-05 12:32 |
| Join of 0.25 GB, s | 3.16, 3.71 | 1.87, 1.68 | -48% | 2027-01-05 12:32 |
| Its peak, GB | 1.31, 1.30 | 1.11, 1.12 | -15% | 2027-01-05 12:32 |
| Rechunk of 2 GB in 1 MB chunks, s | 4.66, 4.45 | 3.60, 3.50 | -22% | 2027-01-05 12:32 |
| Its peak, GB | 1.57, 1.49 | 1.29, 1.31 | -15% | 2027-01-05 12:32 |
| Small graphs on a full cluster, median ms | 59, 72 | 71, 74 | **+10%** | 2027-01-05 12:32 |
| ... p99, ms | 111, 119 | 118, 125 | **+6%** | 2027-01-05 12:32 |

## Real workloads

These runs are older than version 0.1. The targets are 3 times Dask distributed's speed with 1 MB chunks and 1.2 times with 100 MB, in no more
memory. Cells give each run's seconds, and in brackets the highest peak of memory in GB. A ratio is of
medians, against Dask's faster form. Workers on one machine share values in memory; *over sockets* turns
that off, as between machines.

| Workload | Tidegraph | ... over sockets | Dask | ... without P2P | Times as fast | Missed | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Climatology, 1.5 GB in 1 MB chunks | 11.2, 9.0 (0.98) | 8.1, 11.5 (1.04) |  |  |  |  | 2027-01-04 19:44 |
| Climatology, 1.5 GB in 1 MB chunks | 8.9 (0.98) | 9.7 (1.02) | 26.7 (0.89) |  | 3.0 | **memory** | 2027-01-04 17:20 |
| Climatology, 1.5 GB in 1 MB chunks | 8.1, 8.2 (0.98) | 8.0, 8.2 (1.04) | 22.3, 22.0 (0.89) |  | 2.7 | **speed**, **memory** | 2027-01-04 16:53 |
| Climatology, 1.5 GB in 100 MB chunks | 5.1, 3.5 (3.16) | 3.8, 6.2 (3.29) |  |  |  |  | 2027-01-04 19:44 |
| Climatology, 1.5 GB in 100 MB chunks | 4.2 (3.13) | 4.9 (3.07) | 7.5 (3.14) |  | 1.8 |  | 2027-01-04 17:20 |
| Climatology, 1.5 GB in 100 MB chunks | 3.5, 3.6 (2.87) | 4.0, 4.2 (3.03) | 6.5, 6.2 (2.85) |  | 1.8 | **memory** | 2027-01-04 16:53 |
| Join, 0.5 GB in 1 MB chunks | 8.9 (1.64) | 10.2 (1.84) | 34.3 (0.95) |  | 3.8 | **memory** | 2027-01-04 17:20 |
| Join, 0.5 GB in 1 MB chunks | 15.3, 16.7 (1.85) | 16.1, 16.0 (2.10) | 27.2, 26.2 (0.91) |  | 1.7 | **speed**, **memory** | 2027-01-04 16:53 |
| Join, 1.5 GB in 100 MB chunks | 8.0, 8.1 (4.60) | 9.1, 10.5 (5.01) | 11.7, 13.1 (4.71) | 8.7, 7.7 (6.22) | 1.0 | **speed** | 2027-01-04 17:20 |
| Join, 1.5 GB in 100 MB chunks | 8.0, 6.8 (4.99) | 9.7, 9.6 (5.52) | 10.0, 8.6 (5.22) | 5.6, 5.5 (6.08) | 0.8 | **speed** | 2027-01-04 16:53 |
| Rechunk, 6 GB in 100 MB chunks | 11.3 (1.56) | 11.4 (1.67) | 17.1 (1.82) |  | 1.5 |  | 2027-01-04 17:20 |
| Rechunk, 6 GB in 100 MB chunks | 11.4, 12.6 (1.59) | 11.4, 12.1 (1.66) | 13.6, 13.9 (1.78) |  | 1.1 | **speed** | 2027-01-04 16:53 |
| Rechunk, 6 GB in 1 MB chunks | 16.1, 16.0 (1.68) | 18.4, 18.2 (1.56) | KilledWorker, KilledWorker |  |  |  | 2027-01-04 16:53 |
| Reduction, 1.5 GB in 10 MB chunks | 0.9, 1.2 (0.86) | 1.1, 1.0 (0.92) | 1.3, 1.3 (0.77) |  | 1.3 | **memory** | 2027-01-04 16:53 |
| Reduction, 15 GB in 10 MB chunks | 8.7, 9.0 (0.91) | 9.9, 9.6 (1.01) | 11.9, 11.6 (0.83) |  | 1.3 | **memory** | 2027-01-04 16:53 |

Each version ran on its own machine, so compare within a row. Up to three workloads ran at a time, on
ten cores each and one disk. Dask's peer-to-peer (P2P) shuffle
[holds less memory](memory.md) in the small join because it writes everything to disk.

## Tiny tasks

Thousands of tasks a second on 16 workers, on code older than version 0.1. The tasks do no work, so this measures only overhead. The
targets are 25 times Dask and 8 times Ray, or 15 times Dask on the random graph, and the aim is 100 times
Dask. Dask is tuned, and about [twice as fast as stock](benchmark-method.md) on trees and
stencils. A ratio is of medians, and is given only where the peer ran the same graph undisturbed.

| Graph | Tidegraph | First version | Dask | Ray | x Dask | x Ray | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tree, 100,000 tasks, 8 B | 207, 178, 171 | 106, 147, 151 | 3.7 | 5.0 | 48 | 35 | 2027-01-04 19:44 |
| stencil, 100,000 tasks, 8 B | 99, 113, 113 | 63, 68, 67 | 2.6 | 4.2 | 44 | 27 | 2027-01-04 19:44 |
| shuffle, 100,000 tasks, 8 B | 138, 125, 113 | 94, 108, 120 | 3.8 | 4.4 | 33 | 28 | 2027-01-04 19:44 |
| tree, 500,000 tasks, 8 B | 202, 188, 191 | 121, 141, 131 |  |  |  |  | 2027-01-04 19:44 |
| stencil, 500,000 tasks, 8 B | 110, 97, 112 | 60, 64, 64 |  |  |  |  | 2027-01-04 19:44 |
| shuffle, 500,000 tasks, 8 B | 134, 138, 139 | 94, 104, 95 |  |  |  |  | 2027-01-04 19:44 |
| random, 100,000 tasks, 1,000 B | 98, 94, 93 | 49, 53, 54 | 1.8 |  | 52 |  | 2027-01-04 19:44 |

An earlier set of runs, on another machine:

| Graph | Tidegraph | First version | Dask | Ray | x Dask | x Ray | Code of |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tree, 100,000 tasks, 8 B | 168, 140, 189 | 79, 151, 117 | 3.3, 4.6, 4.0 | 4.7, 5.5, 4.6 | 42 | 36 | 2027-01-04 17:16 |
| stencil, 100,000 tasks, 8 B | 100, 71, 109 | 56, 69, 53 | 2.6, 3.3, 2.8 | 4.0, 4.6, 4.2 | 36 | 24 | 2027-01-04 17:16 |
| shuffle, 100,000 tasks, 8 B | 104, 116, 134 | 75, 90, 99 | 3.1, 3.8, 3.9 | 4.5, 4.8, 4.2 | 31 | 26 | 2027-01-04 17:16 |
| tree, 500,000 tasks, 8 B | 141, 122, 123 | 106, 114, 119 | 2.6 (three shapes at once) | 2.7 (three shapes at once) |  |  | 2027-01-04 17:16 |
| stencil, 500,000 tasks, 8 B | 66, 94, 90 | 61, 56, 47 | (three shapes at once; unfinished after 235 s) | 2.4 (three shapes at once) |  |  | 2027-01-04 17:16 |
| shuffle, 500,000 tasks, 8 B | 97, 99, 112 | 81, 77, 67 | (three shapes at once; KilledWorker) | 2.5 (three shapes at once) |  |  | 2027-01-04 17:16 |
| random, 100,000 tasks, 1,000 B | 53, 47, 59 | 48, 46, 37 | 2.3 |  | 24 |  | 2027-01-04 17:16 |

## Keeping slots busy, and sharing them

The lower bound is the longer of the critical path and the work divided by the slots. *Earlier code* is
the range of the other recorded runs.

| What | Target | Newest runs | Verdict | Code of | Earlier code | First version |
| --- | --- | --- | --- | --- | --- | --- |
| Heavy-tailed durations: time over the lower bound | at most 1.15 | 1.09, 1.10, 1.10 | met | 2027-01-04 19:44 | 1.12 to 1.13 | 1.12 |
| A long chain beside wide work: time over the lower bound | at most 1.15 | 1.09, 1.09, 1.10 | met | 2027-01-04 19:44 | 1.11 to 1.12 | 1.10 to 1.11 |
| 800 workers on one machine, tasks of 50 ms: % busy | at least 85 | 93.9, 93.6, 88.3 | met | 2027-01-04 23:14 | 80.6 to 93.7 |  |
| One task's round trip, over Ray's | at most 1 | 0.87, 0.83, 1.10 | **missed in 1 of 3** | 2027-01-04 19:44 | 0.89 |  |
| One task's round trip, ms |  | 2.5, 2.3, 2.5 |  | 2027-01-04 19:44 | 3.2 | 2.3 to 2.8 |
| Small graphs on a full cluster: p99, ms | at most 250 | 130, 115, 145 | met | 2027-01-04 23:14 | 132 to 563 |  |
| Share of a user who is due 50%, to 0.1 in three runs |  | 49.6 |  | 2027-01-04 23:14 | 49.6 to 49.9 | 50.3 |
| Small xarray graphs from 60 clients on four slots: p99, ms | at most 250 | 77 | met | 2027-01-05 06:26 | 60 to 5672 |  |
| A rechunk of 2 GB in 1 MB chunks that spills, on a busy machine: seconds |  | 5.6, 8.0, 8.5 |  | 2027-01-05 11:14 | 8.2 to 9.5 |  |

## The scheduler

A *stall* is a time in which the scheduler attends to nothing else. The first task waits for the client
to compile the graph, on one core.

| What | Target | Newest runs | Verdict | Code of | Earlier code | First version |
| --- | --- | --- | --- | --- | --- | --- |
| Time a task at 2 million tasks, over that at 100,000 | at most 1.3 | 1.23 | met | 2027-01-05 01:54 | 0.93 to 1.19 |  |
| Scheduler's bytes a task | at most 200 | 104 | met | 2027-01-05 01:54 | 99 to 109 |  |
| Call to the first of 2 million tasks, s | at most 10 | 7.1 | met | 2027-01-05 01:54 | 5.5 to 10.2 |  |
| Longest stall in ingesting, cancelling or a death, ms | at most 100 | 39 | met | 2027-01-05 01:54 | 29 to 98 |  |
| Longest stall while 800 local workers start and join, ms | at most 100 | 107, 77, 92 | **missed in 1 of 3** | 2027-01-04 19:44 | 226 to 314 |  |
| Scheduler alone, reports in batches: thousand tasks/s | at least 100 | 124, 160, 118 | met | 2027-01-05 01:54 | 58 to 159 | 76 to 91 |
| Scheduler alone, one task to a report: thousand tasks/s | at least 50 | 39, 69, 59 | **missed in 1 of 3** | 2027-01-05 01:54 | 37 to 61 | 16 to 19 |
| A stencil on 800 real workers: processor time a task, µs | at most 40 | 132, 125 | **missed in 2 of 2** | 2027-01-05 12:32 | 144 |  |
| The same: % of slots busy | at least 95 | 88.6, 94.6 | **missed in 2 of 2** | 2027-01-05 12:32 | 94.8 |  |
| A reduction on 48 workers: partial results moved a worker | at most 5 | 5.33, 5.08 | **missed in 2 of 2** | 2027-01-05 12:32 |  |  |
| Killed under 800 workers and 20 million tasks: work resumes after, s | at most 30 | 9.8 | met | 2027-01-05 12:54 |  |  |
| One task's round trip without a state folder, ms |  | 3.2, 3.3, 3.2 |  | 2027-01-05 12:32 |  |  |
| ... and with one, ms |  | 4.8, 5.7, 5.3 |  | 2027-01-05 12:32 |  |  |
| Power cut under 800 workers on 16 machines and 20 million tasks: work resumes after, s | at most 30 | 31.3, 27.6 | **missed in 1 of 2** | 2027-01-06 05:59 |  |  |

## What a death costs

| What | Target | Newest runs | Verdict | Code of | Earlier code | First version |
| --- | --- | --- | --- | --- | --- | --- |
| 4 of 16 workers killed: time over the work on live slots | at most 1.25 | 1.05 | met | 2027-01-05 01:54 | 1.05 to 1.07 | 1.08 to 1.09 |
| 4 of 16 workers killed: % of tasks recomputed |  | 1.2, 1.1, 1.1 |  | 2027-01-04 19:44 | 1.4 to 1.8 | 2.9 to 3.6 |
| 4 of 16 workers lost with notice: time over the work on live slots | at most 1.25 | 1.03 | met | 2027-01-04 16:42 |  |  |
| Two workers frozen for 20 s: time over the work on live slots | at most 1.25 | 1.06 | met | 2027-01-04 16:42 |  |  |
| A worker replaced every 3 s: time over the work on live slots | at most 1.25 | 1.07 | met | 2027-01-05 01:54 | 1.08 to 1.10 | 1.30 to 1.33 |
| A worker replaced every 3 s: % of tasks recomputed |  | 3.1, 3.4, 3.0 |  | 2027-01-04 19:44 | 4.0 to 5.0 | 24 to 28 |
| A worker killed 90% of the way through 500 layers: % recomputed |  | 0.03, 0.08, 0.05 |  | 2027-01-04 19:44 | 0.09 to 0.19 | 0.48 to 0.76 |
| A holder of 40,000 values lost: longest stall, ms | at most 100 | 90 | met | 2027-01-05 12:54 | 60 to 81 |  |
| The same: most reports from one peer | at most 3 | 1 | met | 2027-01-05 12:54 | 1 to 2 |  |
| The same: peers that had a fetch open | at least 300 | 284 | **missed in 1 of 1** | 2027-01-05 12:54 | 286 to 292 |  |
| Deaths, with links up to 10 s late: seconds |  | 27, 31, 27 |  | 2027-01-05 00:42 | 90 to 108 |  |
| The same: thousand messages/s around the deaths | at least 50 | 46.7, 40.6, 44.3 | **missed in 3 of 3** | 2027-01-05 00:42 | 36.6 to 49.8 |  |
| Twice a tenth of 800 workers go silent: time over the work on live slots | at most 1.25 | 1.10 | met | 2027-01-05 12:32 |  |  |
| The same: % of tasks run again | at most 5 | 0.53 | met | 2027-01-05 12:32 |  |  |

## A night's work

`python -m benchmarks night --workers 32 --gap 30`: 60 clients with 2 million empty tasks each, while
workers are killed and replaced. The targets are an hour and 16 GB. Each row is one run on a machine that
was shared with other heavy work, and those that did not end were stopped by hand.

| Form | A death every | Outcome | Recomputed | Scheduler's memory | Code of |
| --- | --- | --- | --- | --- | --- |
| Parked first, on a machine with a load of 100 to 500 | 5 s | All right in 2,900 s, of which 363 to park, with 463 deaths and at least 35 graphs running. Longest stall 1.1 s | 1.8 million | 11.7 GB | 2027-01-05 11:14 |
| Parked first (--parked) | 30 s | All right in 2,646 s, of which 249 to park, with 78 deaths and at least 30 graphs running | 34 million | 11.3 GB | 2027-01-04 20:23 |
| Parked first | 5 s | 88 million done at 2,213 s, and nearly at a standstill | 9 million | 11.5 GB | 2027-01-04 19:44 |
| Submitted while running | 30 s | All right in 3,100 s, with 101 deaths and at least 25 graphs running through the middle half | 56 million | 10.1 GB | 2027-01-04 19:44 |
| Submitted while running | 5 s | 94 million done at 1,544 s | 8 million | 10.6 GB | 2027-01-04 19:16 |
| Submitted while running | 30 s | 110 million done at 2,120 s, and nearly at a standstill | 36 million | 11.8 GB | 2027-01-04 18:10 |
| Parked first | 60 s | 110 million done at 2,082 s | 14 million | 10.8 GB | 2027-01-04 17:32 |
| Submitted while running, 40 workers | 30 s | 104 million done at 3,134 s | 58 million | 11.0 GB | 2027-01-04 16:52 |

Every graph here [outlasts its workers](steady-deaths.md), which is the hard case. With a
death every 30 s a worker lives 16 minutes; among 800 workers that would be a death every 1.2 s. The
longest stalls in the two runs that ended were 186 and 128 ms, which misses the target of 100.

## Sizing a cluster

This is arithmetic on figures from an earlier version, not a measurement of 15 TB.

| Resource | Cost |
|---|---|
| Scheduler's time | About 7 µs a task, and 12 µs more for each report |
| Scheduler's memory | 110 B a task |
| Scheduler's log | 50 B a task |
| A transfer of values of 4 MB or more, for each link | 0.9 to 1.4 GB/s [encrypted](sealed-transfers.md), for 0.6 to 0.9 processor seconds a GB at both ends (`python -m benchmarks.parts.byte_costs moving`, on loopback of a busy machine) |

**15 TB on 800 workers** is 19 GB each. Spilling starts at 60% of the limit, so keeping it in memory
takes a limit of 32 GB a worker, and 42 GB to do so after losing a quarter of them. Otherwise each needs
25 GB of local disk, or twice that for a tight rechunk. Exchanging all of it once takes about 20 s with
TLS if each worker has 10 Gbit/s, and 150 s at 1 Gbit/s. None of it passes through the scheduler,
unless workers cannot reach each other, or a small fetch is slow.

The scheduler counts tasks, not bytes. At five tasks a chunk:

| Chunks | Tasks | Scheduler's memory | Scheduler's time, batched to unbatched |
|---|---|---|---|
| 100 MB | 750,000 | 83 MB | 6 to 14 s |
| 10 MB | 7.5 million | 830 MB | 1 to 2.5 min |
| 1 MB | 75 million | 8.3 GB | 9 to 24 min |

**One scheduler runs out** in three places.

- **Rate.** It handles 50,000 tasks a second reported singly, and 130,000 in batches. So 800 slots
  need tasks that average 16 ms, or 6 ms if they batch. With shorter ones, more workers add nothing.
  Those rates are for a tree, with scripted workers. A stencil on 800 [real workers](tables-of-many-machines.md)
  filled the scheduler at 11,000 to 14,000 a second, and so needs tasks of 55 to 70 ms.
- **Memory.** 16 GB holds about 145 million tasks. Past its budget, graphs queue.
- **Workers.** Tasks of 100 ms would allow 1,200 to 5,000 slots, but nothing that large has finished
  a graph. Expect the low end: 290 real ones took 35% of its core, and 14% of another, in one run.

## Reproducing it

```sh
pip install -c constraints.txt -e '.[bench]'
B="python -m benchmarks"
$B compare --engines tidegraph,dask+lean,ray --shapes tree,stencil,shuffle --tasks 100k,500k --sizes 8B
$B compare --engines tidegraph,dask+lean --shapes random --sizes 1kB
$B round-trip --engines tidegraph,ray
$B growth --tasks 100k,2M --repeats 1
for name in efficiency stalls busy messages faults late-loss fairness latency; do $B $name; done
$B real-night --timeout 200
$B scheduler-cost --layers 75
$B restart --cut-short 20
$B waves --losses silent
$B storm --keys 40k --faults killed
$B late-replies

git worktree add ../old 6ea1162          # the same benchmarks on the first version
PYTHONPATH=$PWD/../old/src $B messages
```

[The benchmarks' README](../benchmarks/README.md) has the commands for real data, and says how each
figure is taken and how to add a result to this page.

## The checks of the promises

*Code of* is the [date of the code](tables-of-one-machine.md) that was checked. A pass says little about later code.
The runs are from one 32-core machine that was shared with other heavy work; others were on
[several machines](tables-of-many-machines.md#the-promises-under-real-faults).

**`make chaos`.** *Worst recovery* is the longest that a graph stayed open after the last fault, which in most
runs includes 17.4 s of its own compute. No failure was a wrong answer or a lost graph. The two older ones were
[traced and mended](runs-under-faults.md) before their seeds were run again. In [the two that failed promise 4](audit-of-the-third-round.md#promise-4-on-a-saturated-cluster),
among some 55 other graphs, some of 100,000 empty tasks kept advancing but took over 60 s (133 s in a shorter run there), and the rule allows nothing for waiting one's turn.
Such graphs [had less than their share, and now have it](crowds.md), but on a machine with too few cores that leaves little margin. Runs from before the second baseline
had no graph of more than 40,000 tasks, and no hostile analyst.

| Run | Minutes | Faults | Graphs | Worst recovery | Verdict | Code of |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 1, with 26 restarts | 31 | 669 | 19,461 | 40.5 s | Passed | 2027-01-05 20:12 |
| Seed 1, with 29 restarts | 30 | 726 | 20,999 | 35.7 s | Failed promise 2: two errors named a persisted value, and not the random task behind it | 2027-01-05 19:15 |
| Seed 1, with 8 restarts, on six cores | 13 | 223 | 3,653 | 108.7 s | Failed promise 4, and cut short | 2027-01-05 12:02 |
| Seed 1, with 20 restarts | 34 | 505 | 8,726 | 94.6 s | Failed promise 4 | 2027-01-05 11:14 |
| Seed 60613 | 30 | 673 | 29,827 | 27.3 s | Passed | 2027-01-05 01:54 |
| Seed 52361, through the multiplexer | 30 | 716 | 28,790 | 22.8 s | Passed | 2027-01-05 01:31 |
| Seed 50519 | 30 | 694 | 25,210 | 22.5 s | Passed | 2027-01-05 01:05 |
| Seed 41777 | 30 | 730 | 29,515 | 20.6 s | Passed | 2027-01-04 23:06 |
| Seed 40961, through the multiplexer | 30 | 666 | 25,912 | 25.3 s | Passed | 2027-01-04 22:53 |
| Seed 40417 | 30 | 701 | 24,955 | 22.0 s | Passed | 2027-01-04 22:53 |
| Seed 33405 | 30 | 610 | 28,677 | 21.9 s | Passed | 2027-01-04 21:22 |
| Seed 20370 | 30 | 665 | 24,984 | 23.5 s | Passed | 2027-01-04 20:36 |
| Seed 33405 | 30 | 665 | 24,359 | 72.0 s | Failed promise 4 | 2027-01-04 20:26 |
| Seed 77413 | 30 | 694 | 23,988 | 33.4 s | Passed | 2027-01-04 20:23 |
| Seed 48213 | 30 | 700 | 27,466 | 22.4 s | Passed | 2027-01-04 19:44 |
| Seed 3 | 15 | 376 | 13,405 | 21.3 s | Passed | 2027-01-04 17:49 |
| Seed 1 | 30 | 710 | 27,038 | 22.2 s | Passed | 2027-01-04 17:33 |
| Seed 1 | 30 | 689 | 31,908 | 21.4 s | Failed promises 2 and 3 | 2027-01-04 16:56 |

Only the two newest are of the rebuilt scheduler. Shorter runs on it are in the [second audit](audit-of-the-second-round.md), with exchanges, writers of files and damaged checkpoints,
and the [third](audit-of-the-third-round.md), with futures, standbys and harmed state folders.

**`make soak`.** The failures of the oldest were [flaws in checks](changed-checks.md). Other
soaks, whose output was not kept, [found real flaws](runs-under-faults.md), which were mended.
Neither row is of the rebuilt scheduler. That passes the 30 million transitions of CI. [Beyond them](inner-values.md#the-soak-since), five seeds have failed: one for an idle slot,
which is mended, and four for flaws in checks. None gave a wrong answer.

| Transitions | Runs | Verdict | Code of |
| --- | --- | --- | --- |
| 1,000,001,245 | 220,304 | Passed | 2027-01-05 01:54 |
| 935,445,074 | 200,881 | **Failed** | 2027-01-04 17:36 |

**What the checks can miss.** `make mutants` plants bugs in the cores and the drivers, and requires each
to be caught. The checks were tuned on those, so that says little about the next bug: of twelve that a tester planted
unseen, [nine survived at first](blind-spots.md), and of twenty planted after the checks
were widened, four. Of twenty more, six survived, and of a last nineteen, which were aimed away from the known ones, twelve.
All are caught now. The soak has no futures and no resources, which have smaller random tests of their own. It does not judge where tasks
and copies are placed, and its graphs have a few thousand tasks at most. The simulator's large mode does count reruns, bytes and messages. TLS, real executors and a large
cluster's second process are tested [only with real processes](drivers.md#what-is-not-covered).
