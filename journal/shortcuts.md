# Exact shortcuts in means, groups and quantiles

**This was taken out again, and is in 62208df4.** Libraries' arithmetic is to be left as it is: a second copy of it could part from theirs in any release, with no error. The figures below are of that commit alone.

## The problem

A night's tasks took several times their arithmetic. In a sampled night of 27 GB on eight slots, tasks had 49 of the 100 processor seconds, and three functions had 21 of those:

| | CPU s | Why |
|---|---|---|
| numbagg's sums and counts by group, for flox | 7.6 | Its kernel is called for each cell of the map, and steps across the whole chunk |
| Dask's `mean_combine` | 6.9 | It copies its inputs into one array, only to add the rows |
| Dask's `mean_chunk`, for `nanmean` | 5.2 | A copy and two masks, even of a chunk with no NaN |

In [the real night](real-night.md), tasks waited for kernels for 40 of 153 slot-seconds. Three quarters of that was the median's, which took 13 s to compile on each machine, although it was compiled ahead.

## Options

| Option | Outcome |
|---|---|
| A task that waits for a kernel gives up its slot | Not built. The scheduler gives a stalled worker nothing else, and a median would still take 13 s |
| Keep kernels from one local cluster to the next | Not built. It would help only a benchmark's second run: a lab's new machines start empty |
| Rewrite these tasks in the client | Not built. They are fused into others, and the right way depends on a chunk's layout |
| **Executors do the same additions, in the same order, with fewer passes** | Built, and then removed |

A shortcut must give the library's very bytes, and its layout too, since that decides the order of a later sum. Tests compare both, and the warnings, over four layouts, with NaNs, infinities and zeros of both signs.
Any other release, kind of array or layout goes to the library, as does any arithmetic that raises a flag.

## What each gains

Milliseconds for one chunk, as the library's and then ours: the best of four, on a busy machine.

| | 16 maps of 2 MB | 2 such maps | 193 maps of 0.26 MB | The first, with a third masked |
|---|---|---|---|---|
| `mean_chunk` | 12.2, 4.2 | 1.8, 0.5 | 14.3, 4.4 | Left to Dask |
| `moment_chunk` | 22.9, 10.4 | 3.4, 2.0 | 59.6, 33.1 | Left to Dask |
| `mean_combine` of four | 1.5, 0.6 | 1.8, 0.8 | 0.15, 0.12 | 1.4, 0.7 |
| Sums by month | 14.8, 3.9 | 5.0, 0.6 | 24.5, 4.8 | 9.2, 5.9 |
| Counts by month | 10.1, 2.2 | 5.1, 0.2 | 14.9, 3.4 | 7.5, 3.3 |
| Medians over time, of 40 rows | 75, 3.1 | 60, 3.1 | 82, 8.4 | |

A night of 24 GB on seven slots went from 102 processor seconds to 85 and 81, and from 14.2 s to 12.6 and 11.9.
In a real night of 24 users on six workers, waits for kernels fell from 40 slot-seconds to 10, and the median wait from 12.7 s to 8.7. Its last analysis still waited for xclim.

Nothing was compiled ahead, which spared each new machine 13 s of a core just as its night begins.

**The price** is 175 lines that lean on two libraries' internals. With a release of numbagg that we have not compared, the first median on a machine waits for the whole of its compiling.
