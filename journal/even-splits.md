# Exchanges are split evenly

## The problem

On 30 machines [the slots idled for half of the night](night-on-units.md), while the rechunks ended on a few workers' links. With links of 250 MB/s, as measured under load,
`night_placement` takes 39 s, as the machines did. The mean worker sends 4.5 GB, which is 18 s, and the busiest 7.8 GB, which is 31 s. And the links began only after 10 s,
since the largest exchanges were split at their users' shares of the slots.

The limit on a worker's part was soft: a worker with a free slot could take more. One that had only merges always had a free slot, so the most loaded link was given yet more.

## What was tried in the simulator

Each row adds to the one before. Five seeds on 30 machines, and one on 100. The work is 17.7 s.

| | 30 machines | Mean | 100 |
|---|---|---|---|
| Before | 37.8, 35.5, 38.5, 41.7, 40.4 | 38.8 | 50.2 |
| A hard limit, until workers have idled for 0.5 s; a small exchange is left to its one worker | 33.2, 32.4, 31.0, 31.4, 32.2 | 32.0 | 41.1 |
| Splits go first, on an advance of 15 s of one machine | 30.9, 28.7, 26.6, 30.8, 28.2 | 29.0 | 38.0 |
| Each exchange within 1.25 of even, where it was 2; all within 1.05 (and with [branches](branches.md)) | 27.2, 27.4, 27.0, 27.6, 27.3 | 27.3 | |

**The advance has a price.** The median user's job ends after 8.5 s, where it took 7, since the splits go before it. The mean wait is the same. The advance is half of what the promise
on shares allows, and is earned back only by leaving one's share unused, as a merging graph does.

**What failed.** The advance alone, with the soft limit, gave 36 and 49 s: only four graphs are offered to a worker, and a worker at its limit kept its stretch of roots.
Between 8 and 16 s a quarter of the slots idle, on workers whose runs all wait for links. Offering those the two largest graphs filled the slots, but the night took 27.3 s
either way, and the mean wait rose. That is in the commit "Try even and early splits, with the largest graphs as stopgaps".

## The question for 30 machines

The simulator's links are queues, and cost no processor time. On real ones, do even parts gain as much, and does the advance gain enough for its price?

Two runs of each, one after the other on the same machines, and so not alternately. They are in `benchmarks/results/even-splits.jsonl`.

| | Seconds | Median wait |
|---|---|---|
| Before (189c35f9) | 38.8, 48.0 | 6.7, 7.3 |
| Even parts and the advance | 41.3, 40.1 | 12.3, 11.5 |
| ... with the stopgaps, one loader for a small exchange, and four own bundles cut at once | 42.8, 39.3 | 14.3, 13.3 |
| The same without the advance | 41.3, 39.0 | 8.3, 7.1 |
| **... with bundles of 4 MB a holder, and short ranges cut from a mapping** | 35.4, 38.4 | 7.2, 7.6 |
| The same with the advance | 33.8, 38.6 | 12.6, 12.6 |

**The simulator's gain of 30% did not appear.** The advance gained nothing and nearly doubled the median wait, so it was dropped; it is in 00412b55. Even parts show no gain beyond the noise by themselves.
The stopgaps came back, since the log showed workers idle beside 8,000 roots. Changes in one row were not timed apart. One more run failed, because a profiler made a hard link to a library, which was taken for an edit. That is mended.

We guessed from `top` that the worker's loop was full, but `perf` gave it a third of a core. The night now ends with the rechunks of 4 MB chunks that stay on one worker, whose loop cut their bundles.
Those are now cut in threads, which was not timed by itself. In one such rechunk, 46% of an executor's time went on asking for huge pages. Doing without them for small values was not tried.
