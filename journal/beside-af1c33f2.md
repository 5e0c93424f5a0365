# What the fixes since af1c33f2 cost

af1c33f2 and 44fa6075 took turns on an idle machine of 32 cores, three times each, with no round to warm up. Every analysis of every night ended, with the serial answer.

```sh
python -m benchmarks real-night --engines tidegraph --users 60 --scale 0.25 --gap 3 --keep-state \
    --workloads anomaly,quadratic-means,vorticity,regional-means,resample,netcdf-files
python benchmarks/parts/safety_costs.py  # the later commit's, for both
```

| | af1c33f2 | 44fa6075 | Ratio of medians |
|---|---|---|---|
| The calm night, s | 11.8, 11.2, 10.1 | 10.9, 9.7, 9.9 | 0.88 |
| The faulty night, s | 17.7, 17.5, 12.0 | 17.5, 11.6, 15.8 | 0.90 |
| 8 calls write 200 small files each, ms | 1,363, 1,632, 1,491 | 1,668, 1,596, 1,878 | 1.12 |
| 8 calls append 200 lines each, ms | 37, 39, 33 | 42, 48, 42 | 1.15 |
| One task, ms | 9.0, 8.9, 8.5 | 8.3, 7.9, 9.9 | 0.93 |
| One call, ms | 7.7, 7.7, 7.2 | 7.3, 7.5, 8.3 | 0.97 |
| Persist 800 MB and sum it, ms | 373, 355, 321 | 308, 322, 367 | 0.91 |
| A detached job of 80 MB, ms | 387, 385, 379 | 366, 390, 406 | 1.02 |
| Zarr, 200 chunks of 4 MB, ms | 831, 809, 801 | 797, 918, 980 | 1.13 |
| Zarr, 4,000 chunks of 8 kB, ms | 5,063, 5,559, 4,713 | 4,910, 6,425, 5,348 | 1.06 |

Only the appends' ranges do not overlap. The nights show no cost, and [no gain](cost-of-the-rules.md) either: they vary by more than that.
None of this uses a module of the analyst's own, or meets an error, so it does not time what those now cost.

## bde75636

The same script and method. A limit of 50 s ended one run of af1c33f2 before its last row. The nights were not run again.

| Milliseconds | af1c33f2 | bde75636 |
|---|---|---|
| 8 calls write 200 small files each | 1,359, 1,697, 1,656 | 1,803, 1,686, 1,836 |
| 8 calls append 200 lines each | 37, 33, 34 | 51, 51, 51 |
| One task | 10.5, 10.0, 9.2 | 11.1, 11.0, 14.4 |
| One call | 7.9, 8.8, 6.9 | 9.5, 8.7, 11.9 |
| Persist 800 MB and sum it | 426, 360, 360 | 376, 412, 440 |
| A detached job of 80 MB | 452, 425, 449 | 451, 437, 453 |
| Zarr, 200 chunks of 4 MB | 1,255, 810, 1,275 | 833, 919, 1,304 |
| Zarr, 4,000 chunks of 8 kB | 5,402, 5,057 | 4,979, 5,999, 5,724 |

## b9cb5e82

Each commit ran its own script, so af1c33f2 has no figures for the first two rows. Every pair of ranges overlaps. The nights were not run again.

| Milliseconds | af1c33f2 | b9cb5e82 |
|---|---|---|
| 8 calls write 200 small files each | | 1,556, 1,749, 1,768 |
| 8 calls append 200 lines each | | 53, 52, 55 |
| One task | 10.2, 10.1, 9.4 | 9.1, 11.5, 10.7 |
| One call | 8.6, 8.5, 7.4 | 8.2, 10.4, 9.2 |
| Persist 800 MB and sum it | 374, 318, 345 | 320, 381, 343 |
| A detached job of 80 MB | 408, 399, 374 | 406, 419, 385 |
| Zarr, 200 chunks of 4 MB | 1,103, 898, 908 | 814, 892, 946 |
| Zarr, 4,000 chunks of 8 kB | 5,010, 5,738, 5,892 | 5,163, 6,249, 6,551 |

## 7a4bd4b1

The same script and method, with medians of three, against af1c33f2. One task took 11.2 ms against 10.5, one call 10.3 ms against 8.8, and small Zarr chunks 5.8 s against 5.9. The later commit's worst run gave 15.2 ms, 13.3 ms and 7.5 s.
