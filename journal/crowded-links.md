# What a graph waits for goes first

## The problem

On 100 machines [the night took 64 to 76 s](night-on-units.md). The anomalies stood still between their passes until the rechunks had ended, and then a few tasks took 6 s for no cause that we had found.
We had simulated that night with links of 400 and 250 MB/s. With 200, as measured, the simulator showed both: it took 58 s, of which the last 10 ran almost nothing. A list of its fetches gave the causes.

* **Graphs took turns on a link, but links took turns too.** A worker fetched from 64 of its 99 peers at once. So an input waited a whole round of the links for each exchange ahead of it, and a reduction did that at each level. The largest job's first pass ended at 15 s, and its means were made at 35 to 41.
* **The second pass was copied twice over.** Each partial result's lineage counted the monthly means, which had taken half of the job to make, once for each use. So cuts copied 60 GB, in fetches of 32 MB, on the links that the last reductions needed.

## What was tried in the simulator

`night_placement` with links of 200 MB/s, on 100 machines. Each row is one seed, so 3 s is noise.

| Inputs go first | Other fetches at once | Copies that make a value safe | Seconds | Median wait | Copied, GB |
|---|---|---|---|---|---|
| No | 64 | | 58.3 | 20.7 | 60 |
| Yes | 64 | | 53.0 | 11.4 | 57 |
| Yes | 64 | 8 | 47.9 | 11.4 | 31 |
| Yes | 32 | 8 | 49.8 | 11.6 | 30 |
| Yes | 24 | 8 | 46.3 | 11.1 | 24 |
| Yes | 12 | 8 | 47.0 | 9.6 | 14 |
| **Yes** | **32** | **2** | **42.2** | **9.7** | **3** |
| ... with small exchanges on twice as many workers | | | 44.8 | 9.9 | 3 |
| ... with exchanges twice as large left to one worker | | | 44.6 | 8.8 | 7 |

The links alone need 27 s, and are half idle for the first 15. On 30 machines, the third row took 36.5 to 38.0 s in three seeds, against 38.5 to 43.8.

A link with a plain input now goes out of turn, and such inputs have every other turn on it. There are still at most 64 fetches in all.
A value that two other workers have copied to read adds nothing to its readers' lineage, and is the last summary to be let go.

**That has a price.** For one anomaly on eight workers, we killed each worker at five moments in the last 30% of the run. The worst rerun went from 6% of the tasks to 14%, about one worker's share, and the mean time from 1.01 to 1.12 times the calm one to 1.03 to 1.13.

## A full scheduler

Under `scripted-night`, a small graph's last task waited up to 4 s to be assigned. Only a worker with a deep queue was given prompt work, and an idle one waited for its turn among hundreds, a step's budget at a time. Now either is given it.
In a busy cluster, reports also use up the step's budget, so that the scheduler assigns no faster than it can record. The small graph's median went from 1.4 to 0.6 s in one pair of runs, and did not move in another; its worst from 5.9 to 4.9 s, and from 11.8 to 3.2. The machine was too busy for these to show what that does to the rate of tasks.

Windows four times as long, with a second between reports, saved a tenth of the time a task and ended no sooner. They were not kept.
Looking at neighbours' shared inputs once took a twentieth of the calls out of a replay of the night's 935,000 tasks.
With real clients and scripted workers on one machine, uploading the night's 236 MB of recipes took under a tenth of the scheduler's time. So that does not explain the first 10 s on the 100 machines.

## The question for 100 machines

Real links share by connection, where the simulator's are queues, and they use the processors. An earlier gain of 30% in the simulator did not appear on them. Does this one, with the old code and the new taking turns on the same machines? And what do the fewer copies cost when a fifth are destroyed?

**The calm gain did not appear.** In order, e8202cce took 48 s, the code before it (c0f9acb7) 54, and e8202cce 56 and 58. The old code had only that one run, to spare the machines.
The new code moved 555 to 561 GB against 598. Its median wait was no better, at 19 to 21 s against 18, and the slowest small graph took 1.4 to 1.8 s against 2.1.
These machines were quicker than the last hundred, which is all that separates these times from 64 to 76 s. The changes stay, for the fewer bytes and the simulator's slower links.

With a fifth destroyed at 15 s, one link at 3 MB/s and the scheduler killed at 35 s, it took **69 s**, which is 1.24 times the median, and reran 4.0% as before. Thirty of the machines then did 750 GB in 36 and 29 s.
Every answer was right. The runs are in `benchmarks/results/crowded-links.jsonl`.

| Seconds | What held up the two slower runs |
|---|---|
| 0 to 24 | The slots and the scheduler together, at 20,000 to 65,000 tasks a second. Tasks' own times filled about 500 of the 800 slots |
| 24 to 37 | Links. The largest rechunks had had only their users' shares of the slots, so their merges began at 24 to 30 s. The largest job's means took 13 s, where the simulator's took 12 |
| 37 to 46 | That job's second pass, beside the merges |
| 46 to the end | Under 100 slots were busy. The last merges and partial sums trickled in, probably from the few fullest links; we did not fetch the workers' logs |

So the links and the processors still mostly take turns. [Splitting first](even-splits.md) would overlap them, but doubled the median wait on 30 machines.

## Sixty large graphs on 10,000 scripted slots

`scripted-night --tasks 1400k --gap 30` has about 1.2 million tasks a graph, and a death every 30 s. It had four cores of a busy machine, and was stopped after 47 minutes and 62 million tasks, when the first graphs had ended.
That is 22,000 a second, or 4.5 times the ideal. The scheduler held a steady 7.1 GB, about 95 bytes a task, so 2 million a graph would need 11 GB. Both targets are missed, and that size was not run.

The rate fell from 34,000 to 14,000 a second. By the end, 58% of the core's time went on looking for cuts in frontiers of hundreds of thousands of values. Such looks are now rarer in proportion, which was not timed again.
The state's snapshot of 6 GB was also written about every 25 s, on another core.
