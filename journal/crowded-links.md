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
