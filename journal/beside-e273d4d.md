# Timings beside e273d4d

The two versions took turns for three rounds, on a virtual machine of 32 cores that ran nothing else. Every answer was checked, and right.
[The last section](#after-the-work-on-cold-starts) has the newest code.

## Tasks that do no work

`compare` and `round-trip`, on 16 workers of one slot. Each figure is a round's median, of three graphs of 100,000 tasks or of 500 round trips.

| | e273d4d | 1076f7cf |
|---|---|---|
| Tree, thousands of tasks a second | 199, 197, 238 | 180, 174, 200 |
| Stencil | 106, 99, 125 | 96, 91, 115 |
| Shuffle | 127, 114, 149 | 100, 92, 130 |
| Random, with values of 1 kB | 93, 78, 98 | 79, 62, 83 |
| One task's round trip, ms | 3.2, 5.0, 3.3 | 4.9, 6.8, 4.4 |
| ... its 99th percentile | 4.8, 8.0, 4.7 | 8.3, 10.0, 7.1 |

**The new code is slower in every pair:** by 8 to 22% in throughput, and by 1.1 to 1.8 ms in a round trip.
We did not look for the cause. These graphs were not timed on later code, but for one run of each at e942f55a: 177, 93, 121 and 84, beside Dask's 3.7, 2.7, 3.7 and 2.2. Ray was not run again.

## The twelve analyses

`arrays --scale 0.25 --workers 4 --repeats 3 --at-once 6`. Cells have each round's median in seconds, and then the peak GB: the median of the rounds' last runs.

| | 1 MB: e273d4d | 1076f7cf | 50 MB: e273d4d | 1076f7cf |
|---|---|---|---|---|
| `rolling-climatology` | 28.4, 30.7, 21.6 (2.94) | 20.9, 22.3, 21.6 (2.88) | 3.74, 3.85, 3.20 (3.20) | 3.35, 3.29, 3.14 (3.95) |
| `anomaly` | 5.01, 4.54, 4.16 (1.72) | 3.55, 3.39, 3.45 (1.77) | 1.99, 2.17, 2.15 (2.14) | 1.96, 2.12, 1.96 (2.49) |
| `quadratic-means` | 1.61, 1.34, 1.27 (1.04) | 1.07, 1.24, 1.19 (1.09) | 1.32, 1.35, 0.99 (1.65) | 1.11, 1.04, 0.92 (1.82) |
| `vorticity` | 1.76, 1.69, 1.46 (1.04) | 1.26, 1.30, 1.09 (1.06) | 1.40, 1.46, 1.32 (1.90) | 1.32, 1.58, 1.25 (2.32) |
| `quantiles` | 2.43, 2.44, 2.13 (0.94) | 2.28, 2.27, 2.30 (0.98) | 1.93, 1.93, 1.80 (1.38) | 1.89, 1.97, 1.82 (1.44) |
| `regional-means` | 2.46, 2.13, 2.03 (1.17) | 1.76, 1.71, 1.75 (1.21) | 0.89, 0.94, 0.72 (1.36) | 0.74, 0.81, 0.73 (1.45) |
| `resample` | 4.03, 3.78, 3.34 (1.20) | 3.22, 3.47, 3.73 (1.24) | 1.13, 1.26, 1.06 (1.90) | 1.03, 1.15, 1.03 (2.07) |
| `regrid` | 2.02, 2.05, 1.84 (0.98) | 1.97, 1.86, 2.06 (1.03) | 1.09, 1.13, 0.83 (1.46) | 0.91, 0.96, 0.81 (1.80) |
| `hot-spells` | 2.15, 2.18, 1.83 (2.09) | 2.03, 1.87, 2.08 (2.24) | 1.10, 1.25, 0.96 (2.73) | 1.19, 1.10, 1.08 (3.00) |
| `netcdf-files` | 0.88, 0.88, 0.78 (1.25) | 0.78, 0.92, 0.94 (1.28) | 0.39, 0.42, 0.35 (1.41) | 0.35, 0.35, 0.35 (1.76) |
| `median` | 3.95, 4.05, 3.54 (2.05) | 3.42, 3.62, 3.05 (2.73) | 2.59, 2.78, 2.45 (2.79) | 2.13, 2.09, 2.22 (3.76) |
| `join` | 3.41, 3.71, 2.37 (1.28) | 3.10, 3.38, 3.00 (1.31) | 0.73, 0.71, 0.50 (1.62) | 0.62, 0.56, 0.55 (1.92) |

The medians are about a tenth better, but the ranges overlap in 19 cases of 24. **With 50 MB chunks, every analysis holds more memory,** by 4 to 35%.

At e942f55a they ran beside the three peers, and `benchmarks/results/yardstick.csv` has those runs. With 50 MB chunks the median is 1.22 times the floor, where [a busy machine](limits-of-the-data-path.md#the-twelve-analyses) gave 1.9.
Five are within 1.2 times it. None has twice the fastest peer's speed, and `rolling-climatology` and `hot-spells` are slower than Dask's threads.

## The nights

The new code is 507c7265, before its imports were sorted. [The long soak's](the-long-soak.md) later fixes are not in it. Each round ran e273d4d, Dask distributed and then the new code, with [these commands](nights-of-0.3.0.md#nights-on-one-machine).
The runs are in `quarter-night.csv` and `shared-night.jsonl`, in `benchmarks/results/`.

| | New | e273d4d | Dask |
|---|---|---|---|
| 80 GB on 24 slots, seconds | 27.2, 26.3, **44.6** | 35.4, 31.5, 31.6 | Not run |
| ... the median wait | 4.8, 6.2, 10.4 | 9.1, 8.3, 7.4 | |
| ... GB moved | 7.0, 6.4, 9.2 | 30, 33, 33 | |
| The real night at a quarter of its size, calm | 25.1, 30.2, **33.9** | 27.8, 31.8, 23.1 | 45.5, 46.9, 43.7 |
| ... the median wait | 11.5, 17.2, 19.9 | 12.9, 13.4, 9.6 | 31.0, 29.4, 26.7 |
| With faults | 27.9, 26.5, **48.3** | 28.7, 35.7, 28.5 | 178; then cut off at 200, with 2 and 3 unfinished |
| ... the median wait | 14.1, 11.5, 23.0 | 11.3, 13.8, 12.2 | 37.9, 50.7, 35.6 |
| ... faults met | 5, 5, 9 | 5, 7, 5 | 35, 40, 40 |
| Processor seconds of waiting for the host, in the round | 2, 6, **643** | 110, 20, 3, with Dask's runs | |

By the medians, 80 GB takes 0.86 of e273d4d's time, against a target of 0.4. **The real night shows no gain:** 1.09 of its time when calm, and 0.97 with faults.
Its arithmetic is under 4 s, so it mostly times cold starts, and `hot-spells` ended last in all twelve runs. We suspect xclim's kernels, which [each executor compiles](real-night.md#left).
It is 1.5 times as quick as Dask when calm, and over 7 times with faults, or 3.7 from our worst run to Dask's best. A longer night meets more faults, which widens that gap.

The new code's third round waited for its host's processors for a fifth of its processor time. It was not repeated.

A quarter of the size was chosen so that Dask could finish. In a trial on another machine it took 47 and 230 s, and 2adef4ce 30 and 34.
One pair at full size, calm and with faults, took 34.4 and 40.7 s at e942f55a, and 42.2 s both times on e273d4d. That pair took 27.0 and 31.9 s for 80 GB.
On a slower machine, 80 GB had taken e273d4d 53 to 62 s, and Dask 94 to 121 s.

## After the work on cold starts

34d825ef has [the late import of pint's registry, the earlier kernel](cold-nights.md) and [the smaller heap](pages-of-values.md#the-heap). It lacks the last fixes to restarts and to the search for mounts. The commands were the same, and Dask was not run again.

| | 34d825ef | e273d4d | Ratio of medians |
|---|---|---|---|
| 80 GB on 24 slots, seconds | 25.7, 27.0, 25.2 | 34.7, 31.8, 30.6 | 0.81 |
| ... the median wait | 5.8, 5.2, 5.7 | 10.2, 7.8, 7.8 | 0.72 |
| The real night at a quarter of its size, calm | 25.0, 24.1, 19.3 | 33.6, 31.1, 25.1 | 0.77 |
| ... the median wait | 16.3, 15.3, 9.4 | 17.0, 13.8, 11.4 | 1.11 |
| With faults | 28.5, 23.8, 23.7 | 28.6, 27.6, 45.6 | 0.83 |
| ... the median wait | 14.4, 8.5, 15.6 | 15.1, 12.8, 13.3 | 1.08 |
| Tree, thousands of tasks a second | 185, 207, **137** | 182, 187, 198 | 0.99 |
| Stencil | 95, 113, **77** | 81, 110, 109 | 0.87 |
| Shuffle | 116, 126, **91** | 104, 142, 140 | 0.83 |
| Random, with values of 1 kB | 71, 87, **66** | 76, 93, 87 | 0.82 |
| One task's round trip, ms | 3.8, 4.8, **6.4** | 4.4, 4.0, 4.4 | 1.09 |
| Processor seconds of waiting for the host, in the round | 59, 3, 34 | 85, 15, 16 | |

The calm real night was quicker in each pair, by 23 to 26%, though e273d4d's own runs differ by as much. Under faults the ranges overlap. Its median wait has not improved, and 80 GB is as it was.
Nothing was changed for tiny tasks or the round trip, so their difference from the first section is [noise](cold-nights.md#the-round-trip).

With 50 MB chunks, eleven analyses now peak 1 to 10% above e273d4d. **`median` still peaks 30% higher,** at 3.56 GB against 2.73, and takes 0.83 of the time. We suspect [splits that stay in memory](pages-of-values.md#splits), but did not test that.
