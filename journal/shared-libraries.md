# One copy of the libraries for several workers

## The problem

Our peak memory was above Dask distributed's in most analyses. In those that stream, little of it is data. At the peak of `quadratic-means` with 1 MB chunks,
four executors had 616 MB, shared memory 85, and the workers, fork servers, scheduler and supervisor 154. Each executor imports the same 0.1 GB or more as one of Dask's workers, so
we start behind by our other processes.

## The design

Pages are shared only with an ancestor, and an executor must be its own worker's child. So one clean process imports the libraries, and forks once for each worker.
Each copy forks a fork server, and then *executes* the worker's program. That keeps the parenthood and drops the memory. The fork server is the usual one, and has still held no credentials.

Peak GB, one run each, on four workers of a busy machine. The first column is of c6d81b6, and the second of 3491746, which also [reads chunks in place](whole-chunks.md).
Dask's figures for 50 MB are the medians in `yardstick.csv`.

| | Before | Shared | Dask |
|---|---|---|---|
| quadratic-means, 1 MB | 1.07 | 0.84 | 0.82 |
| quantiles | 0.97 | 0.73 | 0.81 |
| resample | 1.24 | 0.94 | 1.06 |
| join | 1.19 | 0.98 | 0.97 |
| anomaly | 1.84 | 1.41 | 1.32 |
| hot-spells | 2.13 | 1.82 | 1.44 |
| regrid, 50 MB | 1.35 | 1.21 | 1.14 |
| regional-means | 1.41 | 1.08 | 1.19 |
| resample | 1.75 | 1.53 | 1.57 |
| anomaly | 2.05 | 1.96 | 1.95 |
| hot-spells | 2.57 | 2.34 | 2.24 |
| rolling-climatology | 3.41 | 3.31 | 2.55 |

It saves 0.1 to 0.4 GB, and brings most analyses level with Dask. It does not meet the gate, which is "no higher in any". [The yardstick](yardstick.md) has the rest of the miss.

## Why it is an option

It is `LocalCluster(share_libraries=True)`, and off by default. The libraries must be guessed from what the caller has imported, and no worker can start until they are in, which takes seconds. Each worker is
also a new Python, where it was a fork. A script that never computes an array would pay all that for nothing. A lab's workers have many slots and several clients, and share their libraries already.
