# Streaming by bytes

Common analyses wrote several times their input to disk. The suspect was the order, which counts values and not bytes.

About thirty small xarray graphs were first compiled and run serially, to get every value's real size, and so the *peak* that the
order would hold. Real runs were on three workers of one slot and 800 MB, over sockets, reading uncompressed Zarr.

## Wrong guesses

- **Most graphs have nothing to gain from delaying what enlarges.** With true sizes, moving every such task to its first reader changed
  the peak by under 6% for day-of-year anomalies, `svd_compressed`, `x.T @ x`, `interp`, `groupby.map` and `unstack`. flox's sums and counts
  for a day of the year are four times their chunk, but each is needed at once by one cohort, and much later by another.
- **A later number delays nothing.** The scheduler starts whatever is ready before it loads more. Only an edge, or making the task
  part of its reader, holds it back.

## What was built, each by itself

| Change | Graph | Before | After |
|---|---|---|---|
| Readers cut their own pieces (`pieces.py`) | Monthly anomaly, 16 days a chunk | 42 tasks a chunk; values 5.1x the input | 26; 4.1x |
| Gates (`delaying.py`) | `x.repeat(4, 1) - x.mean()` | peak 4.0x the input | 1.06x |
| | Nearest neighbours, 16 for each cell, less the mean | 16x | 4.1x |
| Trifles draw no readers (`streaming.py`) | `groupby("time.year").map`, 11 years | peak 0.48x | 0.11x |
| Pools (`pools.py`) | `rolling.construct`, real run | spilled 1.0x | 0 |

In `groupby.map`, the years shared the few bytes of a `take`'s index, and the walk loaded every year in order to release them.

Pieces are absorbed after the ordering, because only the order shows whether a chunk's readers come together. If they do not, as when rows
are added to columns, each would read a whole chunk back from disk.

Dask's own tasks were no way to do a local rechunk: `rolling.construct` would have 441 for each chunk.

## Overlaps

Cutting every edge and corner from a face took a four-dimensional overlap from 80 slices a chunk to 8, **and was no quicker**. Two of its faces
were a tenth of a chunk each, and diagonal neighbours fetched them whole. So a block may now fetch only so much that it does not use.
One run each, of 3.5 GB, on a busy machine:

| Spare bytes allowed, in chunks | Sent, GB | Spilled, GB |
|---|---|---|
| None, as in Dask | 1.21, 1.25 | 2.9, 2.9 |
| A quarter (chosen) | 1.24 | 2.6 |
| One | 1.80 | 3.0 |
| Any | 2.65 | 3.6 |

Whole chunks still wait for their neighbours' edges. A periodic grid must hold two or three slabs in any order, and each worker's stretch has its own.
Only loading a chunk twice would avoid that, and a load need not give the same value again.
