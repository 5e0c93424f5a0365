# The data path's targets, and how far their limits are

All figures are of b49d7928 or just before it, on four or eight cores of a machine whose load was 30 to 90, and every answer that a script checks was right.
They are single runs unless it says otherwise. Identical runs differed by a third.

| | Target | Now | |
|---|---|---|---|
| The night of 80 GB, over e273d4d's time | 0.4 | [0.85](night-on-units.md#on-one-machine), on older code and a quiet machine | Missed |
| ... against Dask | 4.5x | 4.2x and 4.6x at a third of the size, against one run | Not shown |
| Storing 4 MB values, CPU s a GB | 0.3 | 0.05 in recycled segments; [about 1 in pages that were long free](night-account.md#a-larger-night) | Met unless the store is growing |
| Moving them encrypted | 1.0 | 0.75; 1.8 for values of 1 MB | Met |
| Streaming: spilled | 0.05x, or 1.1x for two passes | Three cases of seven | Missed |
| ... time | Half; none slower | 0.83; none slower | Missed; met |
| The night from storage, against Dask | 2x, in no more memory | 2.2x on disk and 1.5x on S3, in 1.2 and 1.1 times the memory | Missed, but for the disk's time |
| Twelve analyses, 50 MB chunks | 2x the fastest peer, or 1.2x the floor | None of the twelve | Missed |
| Tasks that wait for I/O, once warm | Dask's 6.7 s | 7.2 s | Missed |
| A second script's first `compute()` | Dask's 2.5 s | 4.1 s | Missed |
| An idle worker, for each slot, 10 s after a night of 27 GB | 0.15 GB | 0.06 GB | Met |

## The night

At 27 GB on eight cores, two workers of four slots took 13.7 and 12.5 s, and 98 and 87 CPU s. Eight workers of e273d4d took 16.5 and 16.2 s, and 119 CPU s. Eight of Dask's took 57.4 s.
The slowest small graph took **1.2 s, against 0.3 and 0.5** on e273d4d and 3.0 on Dask. We did not find out why.

Tasks are [half of its processor time](night-account.md#a-larger-night), and new pages for what they store nearly a fifth. At those shares, with no other cost and no idle slot, the 520 CPU s
of the 80 GB night would become about 345, or 14 s on 24 slots. That is 0.45 of e273d4d's time. So the target needs less memory to be held, and not only less overhead.

## Streaming

Three workers of one slot and 800 MB, with the two versions taking turns. Seconds, and what was spilled over the input.

| | e273d4d | Now | What stands in the way |
|---|---|---|---|
| `doy_anomaly` | 56.4; 4.2 | 48.0; 3.7 | flox's [partial sums are four times the input](streaming-by-bytes.md#wrong-guesses) |
| `rolling_construct` | 63.1; 1.0 | 52.4; 0 | |
| `percentile_doy` | 56.1; 8.9 | 44.8; **10.9** | It rechunks windows that are five times the input. The rest is not explained |
| `overlap` | 28.7; 0.91 | 15.4; 0.80 | A periodic grid [holds two or three slabs in any order](streaming-by-bytes.md#overlaps) |
| `svd` | 9.2; 1.02 | 6.4; 0.96 | |
| `many_files` | 45.9; 0 | 38.3; 0 | Opening the files takes 14 s, and one task writes the result |
| `cumsum` | 7.1; 0.13 | 6.1; **0.27** | Nothing need be held. Loads still run ahead of the chain |

A second round met a load of 70 to 470, where both versions ran out of time, and was discarded.

## The night from storage

`storage-night --users 30 --scale 0.25 --chunks 8MB,1MB,50MB --workers 8`, on a new cluster. Seconds (peak GB). The load rose from 50 to 80 meanwhile, and Dask ran second.

| | Disk | S3, 20 ms | Requests |
|---|---|---|---|
| Dask | 34.7 (7.1) | 55.3 (9.0) | 5,621 |
| Tidegraph | 16.1 (8.8) | 36.6 (9.9) | 6,968 |

The floor is 3.2 s. The stand-in for S3 used 22.5 CPU s of our run. [What was tried](real-storage.md).

## The twelve analyses

Medians of three runs, which are in `benchmarks/results/yardstick.csv`. We take 1.3 to 3.2 times the floor, with a median of 1.9. The fastest peer, usually Dask's threads, takes 1.5 times it,
so twice that peer's speed would be below the floor in ten of the twelve. We have 0.83 of its speed, and 1.1 times Dask distributed's.

Both medians are worse than the 1.53 and 0.94 that older code had on a quiet machine. Six analyses were therefore run beside e273d4d, seven times each. Three took about as long or less,
and `join`, `hot-spells` and `netcdf-files` took 1.14, 1.2 and 1.35 times as long. Without the benchmark's watchers, the last took 0.3 s on both.

**Peak memory is 0.1 to 0.6 GB above e273d4d's,** and up to 1.6 times Dask's. We suspect [the larger heap](pages-of-values.md#the-heap), but did not test that. [What else was tried](huge-pages.md).

## Waiting and starting

The limit for tasks that wait for I/O is 6 s. Their first run took 10.5 s, against Dask's 13.4, and they had 1.3 GB, against 0.4, since [each slot is a process](real-storage.md#tasks-that-wait-for-io).

Three scripts in a row took **41**, 4.1 and 0.9 s for their first `compute()`, and on Dask 16, 2.5 and 1.4. Later ones took 0.6 s, against 1.9.
The second script comes [before the warming has finished](starting-warm.md).
