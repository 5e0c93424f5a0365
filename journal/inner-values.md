# Values that stay in their executor

## The problem

With 1 MB chunks the analyses took about twice their floor. In a profile of `anomaly`, an executor
spent 39% of its time in tasks, 21% in handing values in and out, and 37% between batches. Even
after Dask's fusion, most bytes have one reader: 87% in `anomaly`, 90% in `vorticity`, 50% in
`quadratic-means`, and over 55% in all but one of the other eight that move any.

## The design, and what it was chosen over

* **Finished, then dropped.** A special size in `Finished` would have needed a new path through the
  scheduler's counting, both the loop and numpy. But it already copes with a value that is lost while
  only assigned readers want it. So the worker sends `Dropped` in the same step, and that is nearly
  always stale on arrival, because the reader is in the same `Finished`.
* **Only what nothing else can reach goes as it is.** A task may return a view of a global, which its
  reader then changes. Reference counts rule that out for arrays and plain containers. Anything else,
  dataframes included, is encoded into the executor's own heap, which still saves the segment and the round trip.
* **No loss without a fault.** The worker revokes runs that wait behind a slow one. Had it been free to
  revoke a reader, calm runs would repeat tasks. So the executor takes the tickets up to the reader's
  before it keeps a value, and stores the value if it cannot. At first that tied down up to six other inputs
  of that reader, however slow they turned out to be. [It no longer does](#a-value-waits-only-behind-a-chain).
* **Not with retries.** The first scenario showed one exception rerunning a whole chain, whose earlier
  values had been released. Those reruns could fail too, and use up their own retries. A crash still costs this.
* **Only once a graph has shown a large value**, so graphs of small values behave as they did.

## What each part gave

The figures in this section and the next two are from before [values waited only behind chains](#a-value-waits-only-behind-a-chain).

`python -m benchmarks.parts.array_costs`: four workers, 800 MB, the median of three runs in seconds. Four
variants ran at once on a quiet machine of 32 cores. They are switches in the commit "Experiment: switch
each saving by an environment variable". With 50 MB chunks, runs of one variant differ by up to a third.

| | 1 MB: anomaly | quadratic | vorticity | 50 MB: anomaly | quadratic | vorticity |
|---|---|---|---|---|---|---|
| Before | 6.84 | 2.94 | 3.70 | 2.65 | 1.53 | 1.84 |
| Inner values alone | 6.65 | 2.67 | 3.28 | 2.41 | 1.33 | 1.76 |
| Batches of 15 ms instead of 3, alone | 6.33 | 2.84 | 3.51 | 2.47 | 1.31 | 1.82 |
| A heap that keeps 64 MB, and less measuring, alone | 6.51 | 2.81 | 3.22 | 2.44 | 1.41 | 1.79 |
| The first two | 6.21 | 2.52 | 2.92 | 2.29 | 1.50 | 1.30 |
| All three (**chosen**) | 5.37 | 2.36 | 2.46 | 2.19 | 1.29 | 1.74 |
| Also a window of 120 ms instead of 40 | 4.90 | 2.21 | 2.45 | 2.14 | 1.25 | 1.61 |
| All three, and always a workspace for large arrays | 5.23 | 2.36 | 2.45 | 2.06 | 1.43 | 1.50 |

Inner values alone gave less than expected, and raised the system time: glibc returned the pages of
each chain and faulted them in again. With the heap's thresholds fixed, `anomaly`'s executors took
2.2 s of system time instead of 4.3. Reading `smaps_rollup` at every tick was up to a fifth of the
worker's own time. The longer window is not adopted, since its cost to small graphs was not measured.
Why `vorticity` with 50 MB chunks was faster without the third change is not known.

## Against the peers

`arrays --scale 0.25 --workers 4`, one run each, four at once on the same machine. Seconds, with peak GB.
The floors were taken while other serial runs were going on, which flatters every engine.

| | Floor | Before | After | Dask | Threads | Frisky |
|---|---|---|---|---|---|---|
| vorticity, 1 MB | 1.37 | 3.46 (0.97) | 2.54 (0.98) | 9.18 (0.80) | 5.60 | 4.94 |
| resample | 2.88 | 5.37 (1.17) | 4.42 (1.18) | 8.02 (1.08) | 6.99 | 5.49 |
| regrid | 1.89 | 3.36 (0.98) | 2.95 (1.02) | 5.76 (0.92) | 6.55 | 4.40 |
| quantiles | 2.21 | 3.35 (0.92) | 3.46 (0.91) | 6.94 (0.78) | 6.80 | 3.89 |
| vorticity, 50 MB | 1.57 | 1.74 (2.21) | 1.64 (2.21) | 2.30 (2.44) | 1.52 | 1.83 |
| resample | 1.27 | 1.64 (2.12) | 1.54 (1.85) | 1.48 (1.59) | 1.26 | 1.42 |
| regrid | 1.53 | 1.27 (1.27) | 1.40 (1.38) | 1.71 (1.11) | 1.15 | 1.06 |
| quantiles | 2.05 | 1.98 (1.42) | 2.24 (1.35) | 2.53 (1.30) | 2.21 | 2.10 |

With large chunks the fastest peer still wins, by 7 to 32%, and Dask distributed nearly always needs less
memory. A run of `anomaly` and `quadratic-means` on three engines was cut off at 70 s, and gave no figures.

An independent search found no wrong answer. Readers changed twelve kinds of result, most of them views of a global
(by buffer, `ctypes`, DLPack, mask or container); others read views of mapped inputs, or random values. It had no faults.

## Not built

* Allocating results in shared memory to begin with.
* A second batch in flight. See [keeping executors fed](feeding-executors.md).

## A block does not end on a large value

A block used to pass its window only along a chain. But xarray's work for one chunk is seldom a chain:
`vorticity` reads two roots, cuts one in four, and joins the pieces again. With tasks longer than the
window, each of those went out alone, and was stored. Now a block goes on, for up to twelve tasks, while
a large value that it makes has a reader that close in the order, and it takes a further root for that.
In the large simulator, with recorded graphs and 50 MB chunks, the share of bytes that may stay in the
executor went from 25% to 82% for `vorticity`, and from 21% to 44% for `resample`. It stayed under 10%
for `quadratic-means`, whose large values have two readers. The cost is a coarser tail: on 48 workers
that graph took 4% longer. Real runs on a busy machine were too noisy to show either effect.

## A value waits only behind a chain

Seed -52228 failed the check for idle slots. A value had been passed on, so the four runs up to its reader could not be taken back.
The first took 17 s, where its kind takes 0.05, and the second, which needed no input, waited behind it while three slots idled.

The wrong rule was that a value may wait whenever its reader is in the batch. We had written its price into the limits of promise 4,
as if it were small. But nothing bounds it, since no estimate says which run will be slow. A run may be tied down only if it could not
start anywhere else, and in a batch that is so when it reads the run before it. So the worker's core now offers a value for passing on
only if the runs from the next one to its reader form such a chain. The batches, the executor and the check are as they were, and the
limit is gone from the guarantees. The scenario is `slow_run_before_inner_reader`.

`array_costs` on four workers and six cores, with the median of three runs in seconds, and the share of all result bytes that were passed on:

| | Any reader in the batch (before) | Behind a chain (**chosen**) | Only to the next run | Never |
|---|---|---|---|---|
| 1 MB: anomaly | 3.19, 48% | 3.44, 31% | 3.30, 25% | 3.55 |
| quadratic | 0.91, 35% | 0.98, 20% | 0.98, 12% | 1.11 |
| vorticity | 0.92, 76% | 1.11, 47% | 1.07, 31% | 1.32 |
| resample | 2.51, 69% | 2.50, 39% | 2.55, 23% | 2.66 |
| 50 MB: anomaly | 1.90, 15% | 1.57, 17% | 2.12, 17% | 1.79 |
| quadratic | 0.71, 0% | 0.85, 0% | 0.80, 0% | 0.72 |
| vorticity | 1.23, 35% | 1.24, 29% | 1.14, 23% | 1.18 |
| resample | 0.74, 31% | 0.90, 31% | 0.81, 22% | 0.91 |

The machine was busy: `quadratic` with 50 MB chunks passes on next to nothing in any variant, and still differs by 20%. So trust the shares more than
the seconds. With small chunks about three fifths of the bytes are still passed on, and **the mend seems to cost up to 8%, and 20% for `vorticity`**.
Passing only to the next run would let the tickets go, and these times cannot tell it from the chosen rule. It lost on its share, which is up to two fifths lower.

Two ways would keep every byte, and were not built:

* **Take the runs back after a second, and lose the value.** Then calm runs repeat tasks, and all that was released behind them.
* **Store the waiting values when the slow run ends.** They have been reported as dropped by then. To report them later, or as held but not yet
  fetchable, needs another state of a value, which drains, backups and fetches would all have to know. It is the way to win the rest back.

## An inner value can be lost without a death

Seed 44911 failed with "a value changed more often than any was lost". An executor crashed after a value had been passed on to its run, so that
value's random ancestor was made again, and what had been made from it was rolled back. That is promise 2 at work, and a task may crash only three times.
The check was wrong: it knew only deaths, write-offs and lost steps of the log as losses. [It now counts these too](changed-checks.md#losses-of-inner-values).

Our first guess was that only the early end of a batch could lose such a value. A scenario showed a second way, which no seed had:
its reader is taken from a silent worker. They are `crash_loses_inner_value` and `superseded_run_loses_inner_value`.

## The soak since

Each seed was run with both signs, going on past failures. The cores were the same throughout, and only checks changed.

| Seeds | Runs | Transitions | Failed |
|---|---|---|---|
| 100000 to 101176 | 2,354 | 12,085,950 | None |
| 110000 to 119868 | 19,738 | 85,273,438 | 114378 and 115476 |
| 200000 to 213188, only those with a memory cap | 670 | 744,505 | -212619 |
| 130000 to 132656, with the checks as they now are | 5,314 | 21,557,804 | None |

All three were [flaws in checks](changed-checks.md#three-more-from-the-same-soak), and had nothing to do with inner values. With one failure in about 10,000 runs,
a soak of a billion transitions should be expected to find more.
