# The yardstick: real analyses against their own arithmetic

Our benchmarks were mostly empty tasks, where a scheduler looks its best. Analysts' graphs come from
xarray, and spend their time in building, decompressing and copying. `arrays`, `large-graph`,
`real-night` and `fleet-arrays` measure those. This entry has the method, and then what `arrays` gave.
[The real night](real-night.md) has an entry of its own.

- **The floor is the whole process's time between Dask's task callbacks.** A thread's own time
  would miss Zarr, which decompresses in other threads. A miniature of the analysis runs first,
  there and on every engine, because numba's compiling can take longer than the analysis.
  That was not enough. `hot-spells` took over ten times its floor on all three clusters, because one of its kernels is called only for long chunks,
  and by few tasks. An executor spent 5 to 8 s compiling it while the others idled. Each slot now first runs a whole narrow copy of the analysis by itself.
  That changed the measure and not the product.
- **The observer is left out of the peak.** The process that polls the status was counted against Tidegraph alone, until its first task.
- **numba is held to one thread**, like BLAS. Before it was, one floor came out above Dask's makespan.
- **Stages are seen from outside**, by a second process that polls the status. Timers in the client
  would be finer, but would not run against an older commit. "First task" is so an assignment,
  a little before the task starts, and the peers have no such column.
- **Each user has keys of their own.** Dask distributed computes equal keys once, and sixty users
  of twelve analyses would share most of their work. xarray makes keys from paths, so each user
  reads the one store through a link of their own.
- **Faults come at a rate, not in a number**, so a slower engine meets more of them. The cost of
  faults is the makespan times the share of slots that were alive, over the calm makespan.
- **Dask is given what an operator would give it.** On notice its workers hand over their data, it
  blames no task for deaths, and it gives up a frozen worker after 30 s rather than five minutes.
- **Frisky is a black box**, used through its documented interface, as its licence requires.

## What `arrays` first gave

Code of 0f90729, with 50 MB chunks, 800 MB and four workers. Six clusters ran at a time, with five cores each. These are medians of the three runs in `benchmarks/results/yardstick.csv`, in seconds.

| | Floor | Tidegraph | Dask | Threads | Frisky | Over the floor | Speed against the fastest | Peak GB | Dask's |
|---|---|---|---|---|---|---|---|---|---|
| rolling-climatology | 1.39 | 4.20 | 6.96 | 3.51 | 6.62 | 3.02 | **0.84** | 3.00 | 2.55 |
| anomaly | 1.22 | 3.18 | 5.40 | 2.40 | 4.24 | 2.60 | **0.75** | 2.05 | 1.95 |
| quadratic-means | 0.71 | 1.11 | 1.42 | 1.33 | 1.21 | 1.56 | 1.09 | 1.44 | 1.62 |
| vorticity | 0.82 | 1.59 | 1.75 | 1.67 | 1.59 | 1.95 | 1.00 | 1.85 | 2.08 |
| quantiles | 1.77 | 1.98 | 2.41 | 2.47 | 2.84 | 1.12 | 1.22 | 1.36 | 1.35 |
| regional-means | 0.78 | 0.86 | 1.13 | 1.12 | 1.10 | 1.10 | 1.28 | 1.36 | 1.19 |
| resample | 1.03 | 1.25 | 1.60 | 1.41 | 1.46 | 1.21 | 1.13 | 1.87 | 1.57 |
| regrid | 0.89 | 1.18 | 1.50 | 1.61 | 1.35 | 1.33 | 1.14 | 1.35 | 1.14 |
| hot-spells | 0.50 | 1.12 | 1.86 | 1.01 | 1.82 | 2.23 | **0.90** | 2.66 | 2.24 |
| netcdf-files | 0.24 | 0.37 | 0.51 | 0.88 | 0.41 | 1.57 | 1.11 | 1.32 | 1.26 |
| median | 1.88 | 3.14 | 3.71 | 3.00 | 4.12 | 1.67 | 0.96 | 2.52 | 2.67 |
| join | 0.38 | 0.77 | 0.95 | 0.87 | 1.10 | 2.02 | 1.13 | 1.59 | 1.48 |

That missed three gates: 1.62 times the floor at the median against 1.4, Dask's threads faster in three analyses, and more memory than Dask distributed in nine.
Small chunks were not recorded.

## Where the seconds go

These profiles were taken on a busy machine, so they are of processor time and bytes. `python -m benchmarks.parts.array_costs` divides the time among the processes,
`perf` divided the executors', and a temporary counter the bytes.

**The analyses that threads win are those that store several times their input.** A thread hands over a pointer. We get pages, which the kernel zeroes, copy the value in, map it, and free it.

| 50 MB chunks | Reads | Stores | Passes on in the executor | Executors' time on segments | ... on faults in the heap | Workers and scheduler |
|---|---|---|---|---|---|---|
| anomaly | 0.8 GB | 2.4 GB | 0.4 GB | 24% | 4% | 0.8 to 1.1 s |
| rolling-climatology | 0.4 GB | 5.6 GB | 0.3 GB | 32% | 11% | 1.2 to 1.7 s |
| hot-spells | 0.2 GB | 1.5 GB | 0.6 GB | not taken | | 0.3 s |

- Most of what is stored has one reader: 1.5 GB in `anomaly` and 4.1 GB in `rolling-climatology`. It is stored because that reader also waits for something
  that is made later or elsewhere. In `anomaly` every chunk is cut in 17 while the means are still being taken.
- `hot-spells` also has only four chunks, and one task of half a second that nothing can overlap.
- In `median` the workers use 2.5 to 3 s, beside the executors' 8. An exchange's splits go through spill files and sockets, even on one machine.
- With 1 MB chunks the cost is by the task. `rolling-climatology` has 110,000, and for 31 s of work the executors use 59 s, the workers 16 and the scheduler 7.
  About a fifth of the executors' samples are in encoding and decoding.

| Design | Result |
|---|---|
| [Values stay in their executor](inner-values.md), 055afe9 | Kept. It needs the reader in the same batch |
| [Huge pages](huge-pages.md), 6e6c73b and 4a957b4 | Kept. A segment costs a quarter as much |
| [Chunks are decompressed in place](whole-chunks.md), 6d52703 | Kept. It saves half of a small load. With large chunks its gain was lost in the noise |
| Large segments are used again, `warm` in 09ec823 | Removed. The executors of the three analyses used 5.0, 9.6 and 3.2 s, against 5.2, 7.5 and 3.4, and peaks rose by 0.16, 0.32 and 0.06 GB |
| ... and the heap keeps 128 MB, `heap` in 09ec823 | Removed. 4.4, 8.2 and 3.5 s, and peaks rose by 0.32, 0.42 and 0.34 GB |

Those times are medians of three, and vary by a fifth between runs, so they rule out only a large gain. What would avoid the cost is to leave a value with one reader in its executor
*across* batches, and store it only when another wants it. But an executor's death would then lose finished values, and a fetch would wait for a running task. It was not built.

## Where the bytes go

At the peak, in MB and without the client. One run each, on four workers:

| | Executors | Shared memory | Other processes | Shared memory with no cuts | ... 8 MB of spares | ... a quarter of the roots' lead |
|---|---|---|---|---|---|---|
| quadratic-means, 1 MB | 616 | 85 | 154 | 85 | 86 | 86 |
| resample | 830 | 43 | 158 | 48 | 43 | 44 |
| hot-spells | 1,110 | 524 | 161 | 482 | 429 | 328 |
| anomaly | 1,182 | 551 | 164 | 496 | 502 | 320 |
| resample, 50 MB | 1,014 | 478 | 152 | 600 | 573 | 519 |
| rolling-climatology | 1,003 | 2,035 | 166 | 2,258 | 1,975 | 1,905 |

The analyses shared one cluster, so the executors' figure includes the libraries of those that ran before. The last three columns are switches in 09ec823, since removed.

- **Most of the gap is fixed**: 0.15 GB of processes that Dask does not have. [Sharing the libraries](shared-libraries.md) pays for them.
- **Roots may run 128 MB a slot ahead.** A quarter of that saves 0.2 GB in two analyses. It was not adopted: `hot-spells` would still miss, both were slower in their one noisy run,
  and its cost to a large cluster was not measured.
- **Only roots are held back.** In `rolling-climatology` each of flox's tasks turns 6 MB into 18, and their results wait for partners that other workers have yet to make.
  No switch changed that.

## After those changes

With 1 MB chunks, code of 7d2bc5f, on a quiet machine. These are medians from `yardstick.csv`. No peer finished `rolling-climatology` in 90 s.

| | Floor | Tidegraph | Dask | Threads | Frisky | Over the floor | Speed against the fastest | Peak GB | Dask's |
|---|---|---|---|---|---|---|---|---|---|
| rolling-climatology | 14.0 | 30.8 | | | | **2.20** | | 2.98 | |
| anomaly | 3.52 | 5.22 | 34.1 | 19.3 | 18.4 | 1.48 | 3.52 | 1.67 | 1.32 |
| quadratic-means | 1.42 | 1.41 | 8.63 | 5.49 | 6.49 | 0.99 | 3.89 | 1.00 | 0.81 |
| vorticity | 1.80 | 1.66 | 11.9 | 7.13 | 6.80 | 0.92 | 4.10 | 0.98 | 0.82 |
| quantiles | 2.64 | 2.36 | 7.40 | 7.02 | 5.02 | 0.89 | 2.13 | 0.89 | 0.81 |
| regional-means | 2.47 | 2.23 | 10.5 | 8.19 | 4.54 | 0.90 | 2.04 | 1.12 | 1.03 |
| resample | 3.82 | 3.68 | 10.2 | 7.63 | 6.30 | 0.96 | 1.71 | 1.17 | 1.02 |
| regrid | 2.28 | 1.87 | 6.30 | 5.26 | 4.35 | 0.82 | 2.33 | 0.95 | 0.79 |
| hot-spells | 1.02 | 2.03 | 7.43 | 3.52 | 3.48 | **1.99** | 1.71 | 2.05 | 1.42 |
| netcdf-files | 0.67 | 0.76 | 3.08 | 2.04 | 1.38 | 1.13 | 1.82 | 1.15 | 1.32 |
| median | 4.31 | 3.84 | 10.6 | 6.52 | 9.62 | 0.89 | 1.70 | 1.99 | 2.80 |
| join | 5.12 | 1.90 | 7.71 | 39.9 | 6.41 | 0.37 | 3.37 | 1.10 | 0.99 |

Small chunks are 0.94 times the floor at the median, against a gate of 1.8, though two analyses are above it. We beat every peer by 1.7 times or more. Memory is above Dask's in nine of eleven, by up to 1.44 times.

**A ratio below one says that the floor is too high, and not that we have no overhead.** It includes Zarr's threads, which we now avoid, and the splitting tasks of Dask's shuffles, which exchanges replace.
These floors are also 1.2 to 2.1 times those that another machine gave for the same analyses. Against those lower ones the median would be 1.5.

Large chunks were not measured again on a quiet machine, so their gates stand as missed. A repeat with 50 MB chunks at 82a2201, beside Dask's threads alone, was **worse** than the first: 1.99 times the floor at the median, and 0.76 of the threads' speed at worst and 0.91 at the median.
It had three runs each, on five cores of a machine whose load was about 50 on 32 cores, and runs of one case differed by up to twofold. So it is not in the tables, and it shows no gain.

## On a quiet machine, at two sizes

Code of df6f7c7, with 50 MB chunks and medians of three runs. Floors were taken three at a time: eight at a time had made `anomaly`'s 1.15 s instead of 0.78.
The first four columns are of 800 MB, as before, and the others of the command's default of 3.2 GB.

| | Seconds | Over the floor | Speed against the fastest | Memory over Dask's | Seconds | Over the floor | Speed | Memory |
|---|---|---|---|---|---|---|---|---|
| rolling-climatology | 2.84 | 2.23 | 0.78 | 1.42 | 10.84 | 2.23 | 0.89 | 1.71 |
| anomaly | 1.21 | 1.56 | 1.36 | 1.09 | 5.76 | 1.45 | 1.36 | 1.04 |
| quadratic-means | 0.74 | 1.33 | 1.28 | 0.91 | 2.74 | 0.83 | 1.49 | 1.14 |
| vorticity | 0.96 | 1.64 | 1.10 | 0.96 | 4.34 | 1.35 | 1.06 | 0.99 |
| quantiles | 1.36 | 1.05 | 1.27 | 1.01 | 5.14 | 0.90 | 1.36 | 1.03 |
| regional-means | 0.54 | 0.98 | 1.24 | 1.07 | 2.04 | 0.78 | 1.48 | 1.10 |
| resample | 0.98 | 1.56 | 0.94 | 1.17 | 3.87 | 1.29 | 1.04 | 1.17 |
| regrid | 0.95 | 1.50 | 0.95 | 1.18 | 2.82 | 0.97 | 1.22 | 1.10 |
| hot-spells | 0.79 | 1.40 | 0.86 | 1.07 | 3.29 | 1.70 | 0.74 | 1.06 |
| netcdf-files | 0.41 | 2.23 | 0.74 | 1.19 | 1.15 | 1.45 | 1.23 | 0.68 |
| median | 2.25 | 1.37 | 0.92 | 0.97 | 8.79 | 1.01 | 1.04 | 0.77 |
| join | 0.66 | 2.27 | 0.72 | 1.07 | 2.37 | 1.15 | 1.83 | 0.75 |

The median is **1.53** times the floor at 800 MB, and 1.22 at 3.2 GB. The gate of 1.4 names no size, so it counts as missed at the one that it was first measured at.
`join` and `netcdf-files` have four chunks there. With 1 MB chunks the median is 1.07, though three analyses are at 2.0 to 2.1, and the peaks are up to 1.44 times Dask's.

### How far the limit is

`perf` on the executors and workers, at 800 MB, as shares of their samples. The last three columns are what storing a value costs, which threads do not pay.

| | Slots busy | Faults on the heap, mostly zeroing | Getting a segment's pages | Copying into it | Unmapping |
|---|---|---|---|---|---|
| rolling-climatology | 88% | 17% | 11% | 9% | 2% |
| anomaly | 83% | 5% | 4% | 9% | 3% |
| vorticity | 90% | 18% | 10% | 6% | 3% |
| hot-spells | 73% | 13% | 5% | 9% | 2% |

So storing nothing at all would gain 16 to 22%, and most of that is the kernel touching each byte twice. Keeping the heap's pages would gain up to 18% more, but
[costs memory](huge-pages.md#the-heap), which is the gate that is missed by most. A cluster's first run is also up to 1.7 times slower than its later ones, nearly all of it in system time.

What is stored is largely data that has only been moved: cut, joined or picked, for one reader. That is 1.6 of the 2.8 GB that `anomaly`'s tasks return, and 1.6 of `vorticity`'s 2.4.

| Design | Result |
|---|---|
| A result that is a view of its input is stored as a reference | Not built. Dask copies small pieces, so views are 1% of `anomaly`'s bytes, and a third of `vorticity`'s and of `hot-spells`' |
| Every such selection is made by its reader (11d724f) | Dropped. A thief must then fetch 33 MB where it fetched 2, and sixty simulated anomalies took 41 s instead of 22 |
| Only picks that are as large as their source | [See the shared night](shared-night.md#picks) |

`rolling-climatology` holds more as it grows, because the order counts values and not bytes. A serial run in our order holds 3.4 GB at full size, 2.9 of it in flox's partial sums,
which are three times as large as what they are made from. The compiler knows no sizes, so that is left.

## Open

- The first faulty nights were cut off after about a minute. [Cold executors](executor-per-client.md#cold-starts-under-faults)
  were the cause.
- `real-night --workers 2 --users 3 --workloads median,resample --gap 1 --memory 1GB --scale 0.005
  --chunks 100kB` has not been seen to finish on Tidegraph (four tries, of 100 to 150 s) or on Dask (one, of
  110 s), on a busy machine. It was briefly a test. One of the two workers is killed every 6 s and the other is
  often frozen, so there is nowhere to keep a copy, and a task that holds the only slot for 5 s comes as often.
  `status` showed work being done and lost, and no idle slot. The test now has a fault every 5 s.
  That hid a flaw: the analyses also miss their deadline [once such faults stop](changed-checks.md#a-fault-every-second).
