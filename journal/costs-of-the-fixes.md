# What the fixes of the `bug-` files cost in time

`python -m benchmarks.parts.safety_costs` ran on an idle machine of 32 cores, with eight workers, three times on each
commit in turn. The figures are the median and range, in milliseconds.

| | Before (b0425c1) | After (119225d) | Why |
|---|---|---|---|
| One task | 8.3 (7.4 to 9.7) | 7.3 (6.4 to 8.9) | The extra round trip does not show on loopback |
| One call | 6.3 (6.0 to 6.4) | 5.8 (5.1 to 7.0) | Likewise |
| Persist 800 MB, and sum it | 306 (269 to 346) | 346 (337 to 382) | A second copy, which also doubles the memory |
| A detached job of 80 MB | 67 (64 to 75) | 339 (319 to 386) | Its results go through the scheduler to disk |
| Zarr, 200 chunks of 4 MB | 690 (667 to 911) | 835 (826 to 951) | Each file is synced |
| Zarr, 4,000 chunks of 8 kB | 3,709 (3,518 to 3,880) | 5,598 (5,458 to 5,934) | Likewise |

Only the fourth and the last are clearly outside the earlier range. Over a real network, copies and round trips will cost more.
A small calm night (`real-night --users 24 --scale 0.25 --keep-state`, with six of the workloads) took 7.6 s (7.2 to 8.1) before, and 8.4 s (7.7 to 9.4) at a676818.
The published benchmarks are from before these fixes.

## The second batch

The same figures were taken for 133b7ef and b15a20e, three times each in turn, on a noisier machine. The night had another mix of six workloads.

| | 133b7ef | b15a20e |
|---|---|---|
| One task | 10.9 (8.2 to 12.1) | 8.5 (7.9 to 8.8) |
| Persist 800 MB, and sum it | 391 (353 to 562) | 415 (378 to 432) |
| A detached job of 80 MB | 399 (387 to 424) | 425 (376 to 443) |
| Zarr, 200 chunks of 4 MB | 1,087 (831 to 1,195) | 799 (767 to 834) |
| Zarr, 4,000 chunks of 8 kB | 6,215 (5,013 to 6,227) | 5,143 (4,643 to 6,708) |
| A small calm night, in seconds | 21.8 (16.7 to 22.8) | 22.4 (18.6 to 23.1) |

Every pair of ranges overlaps. Costs on other paths, and in memory, are in each bug's own file.

## All the fixes

The same figures for b0425c1 and 6ca548c, three times each in turn. The night was `real-night --engines tidegraph --nights calm --users 24 --scale 0.25 --keep-state`,
with the workloads `anomaly`, `quadratic-means`, `vorticity`, `regional-means`, `resample` and `netcdf-files`.

| | b0425c1 | 6ca548c |
|---|---|---|
| One task | 7.6 (7.1 to 11.0) | 10.0 (9.2 to 10.8) |
| One call | 5.7 (5.6 to 9.9) | 8.2 (6.8 to 11.2) |
| Persist 800 MB, and sum it | 362 (298 to 363) | 390 (356 to 408) |
| A detached job of 80 MB | 70 (60 to 72) | 425 (370 to 469) |
| Zarr, 200 chunks of 4 MB | 627 (614 to 788) | 846 (829 to 952) |
| Zarr, 4,000 chunks of 8 kB | 3,882 (3,506 to 4,363) | 5,888 (5,559 to 6,539) |
| A small calm night, in seconds | 12.9 (10.4 to 14.9) | 11.2 (9.5 to 12.1) |

The detached job and both writes are slower beyond doubt. A round trip is probably 2 ms slower, though the ranges overlap. The night shows no cost.

## The fixes after those

From 095848c to bfc024f, a netCDF file of 200 chunks of 4 MB went from 2,357 to 2,894 ms, and one of 2,000 chunks of 8 kB from 2,002 to 3,159.
The ranges of the other figures overlap.

Each `submit` looks at every module of the analyst's own, for edits and emptied caches. With the 330 of the test suite, a loop of 3,000 calls took
11 s and 1,000 graphs, against 2.4 s and 200 with none, in one run on a busy machine. So a slow loop shares fewer graphs.

Last, 095848c and 5fe461b, three times each in turn. Every pair of ranges overlaps.

| | 095848c | 5fe461b |
|---|---|---|
| One task | 9.6 (9.0 to 9.8) | 9.1 (8.5 to 9.6) |
| One call | 7.1 (6.9 to 7.8) | 7.6 (7.5 to 7.8) |
| Persist 800 MB, and sum it | 384 (344 to 554) | 352 (347 to 373) |
| A detached job of 80 MB | 418 (401 to 422) | 424 (407 to 444) |
| Zarr, 200 chunks of 4 MB | 973 (804 to 1,197) | 923 (922 to 989) |
| Zarr, 4,000 chunks of 8 kB | 5,246 (5,060 to 6,684) | 6,273 (5,309 to 7,012) |
