# The night at full size

## The questions

**For 100 machines.** The script's image, the recorder of files and the rules on mounts have only met one machine, where they cost at most 5%. With clients on machines of their own, does the night of 2.5 TB still end with right answers, and how long does it take beside 2cd11efb on the same machines?
What does it cost to lose a fifth of the machines and the scheduler, while one link is slow? One machine cannot say, because this night waits for links and for slow hosts. The scripts are first tried on five machines, where they meet separate clients and real faults.

**For 1,000 machines.** No graph has finished on so many. With a tenth destroyed and a tenth cut off, is a stencil of 2 million tasks right, within 1.25 times its work? Does a rechunk isolate healthy workers, now that failed tries of links do not count in a jam? That change has only had a simulated test.

**Asked on the 500, after the stencil missed.** Its scheduler used 190 µs a task, against 120 on other machines before 0.3.0. Is that the host, or the code? Short calm stencils, in turns with 2cd11efb on the same machines, can tell.

**Clusters of more than 500 machines were refused again.** So that run has two workers on each of 499.

## The targets

No speed work was done since 2cd11efb, which is 0.3.0. Nothing was refused or failed because of the image, the recorder or the rules on mounts, and no answer was wrong.

| Target | Result |
|---|---|
| The night in half of 2cd11efb's time | **Missed.** The same on one machine. On 100, the runs took 1.02, 1.49, over 1.6 and 0.88 times as long |
| 1.3 times the calm night, under faults | 92 s is 1.14 times the best calm night. That is one run, and calm nights differed by more than twice |
| Small graphs under 1 s at p99 | **Missed,** except in two runs of nine on one machine, at 0.96 and 0.97 s |
| The stencil within 1.25 times its work | **Missed.** It was unfinished at 1.8 times |
| No healthy worker isolated in a rechunk | **Missed,** with 48 isolations |
| 1,000 machines | Not shown |

## One machine

The night of 80 GB on 3 workers of 8 slots, on 32 quiet cores of an AMD EPYC, without sampling. The two commits took turns. Each seed had one digest on both.

| Seed | 2cd11efb, s | The present code, s | Small graphs' p99, s: 2cd11efb; present |
|---|---|---|---|
| 11 | 38.8, 35.9, 36.2 | 35.8, 36.6, 34.4 at 59d9a2ec | 0.7, 0.4, 1.2; 1.3, 1.5, 1.1 |
| 12 | 32.2, 33.2, 32.3 | 31.5, 33.0, 33.6 at 055984be | 1.1, 1.1, 0.8; 1.6, 1.3, 1.1 |
| 13 | 33.7, 33.4, 33.6 | 32.9, 32.1, 33.6 at 055984be | 1.1, 1.2, 0.8; 1.0, 1.2, 1.0 |

So the 5 to 10% that [seed 2 had seemed to lose](where-the-time-goes.md) does not show here. Dask distributed took 87.0 s on seed 12, in one run before those turns. Its answers passed the same checks, with another digest.

## 100 machines

2.5 TB with seed 11, on 3005f7a1 and 2cd11efb. Both clusters ran side by side on the same machines, and took turns in this order. The scheduler and the clients had five more machines.
No night was rehearsed on tiny maps. *Stolen* is the share of the processor time that the scheduler's machine wanted in the first minute, which its host withheld.

| Night | Code | Seconds | Stolen | Small graphs: median; p99 | Values lost | Most GB spilled |
|---|---|---|---|---|---|---|
| First, on new workers | 3005f7a1 | 130.7 | 56% | 0.76; 7.3 | 573 | 6 |
| | 2cd11efb | 128.2 | 26% | 0.21; 2.7 | 0 | 8 |
| Second | 3005f7a1 | 180.1 | 65% | 0.30; 3.9 | 2,179 | 22 |
| | 2cd11efb | 120.7 | 55% | 0.25; 2.2 | 0 | 13 |
| Third | 3005f7a1 | **Cut off at 214** | 70% | 1.0; 13.7 | 20,855 | 99 |
| | 2cd11efb | 133.3 | 62% | 0.20; 3.1 | 0 | 12 |
| Fourth, with 3005f7a1 sampled | 3005f7a1 | 80.7 | 1% | 0.26; 7.1 | 0 | 14 |
| | 2cd11efb | 91.7 | 56% | 0.37; 2.3 | 0 | 8 |
| With faults | 3005f7a1 | 92.0 | 40% | 0.53; 2.6 | 32,074 | 13 |

Every finished night had 60 right answers and the digest 5df74879502d. In the one that was cut off, 45 answers had been checked and were right. The other 15 were on the clients' machine that timed out.
The faults were one link of 3 MB/s throughout, 20 machines destroyed at 24 s and not replaced, and the scheduler killed at 44 s and started again after 1 s. The destroyed were given up 17 s later, and the new scheduler listened about 3 s after the kill.

**These runs cannot rank the two commits,** since the host took more from the present code in three turns and far less in the fourth. But the present code lost values in three calm nights of four, and 2cd11efb in none. Its small graphs were also slower at p99 in all four. We did not find whether the hosts explain either.

### The night that was cut off

Two workers each spilled 24 GB, which filled their disks. Workers that fell silent had 17,776 values written off, and one with a slow link 3,079.
The scheduler then stalled twice with its core full, once for 16 s, so that all 100 workers lost their links and came back. Work was still advancing at the end, with about 6,700 tasks ready or assigned.

A replay of the scheduler's log found the stall in `_count_bounce`, which 2cd11efb has too. For each merge that a worker hands back, it walks all the splits that the accused peers hold, and the largest rechunk has 43,000. The two steps took 5.6 and 7.2 s in the replay. Steps of 1.7 and 0.8 s in the second night had the same cause. [It has since been fixed](bug-h320-returned-merges-stall-the-scheduler.md), and checked only by that replay.
We did not find why those two workers held so much.

### Where the time went

[The earlier table](where-the-time-goes.md) says how these are counted, and [every table of these nights](../benchmarks/results/lab-night.txt) is kept. Times are seconds.

| | The quickest, sampled | The slowest that ended | On new workers |
|---|---|---|---|
| **The night** | **80.7** | **180.1** | **130.7** |
| **The limit:** the rechunks' bytes over links of 251 MB/s, as measured earlier. Memory needs 1.0 | 5.3 | 5.3 | 5.3 |
| **Phases: 50%, 90%, last** | | | |
| Clients have submitted | 1.9, 3.4, 6.0 | 2.3, 3.9, 5.1 | 2.1, 3.5, 5.4 |
| Machines have made their data | 50.1, 50.4, 50.9 | | |
| Machines have sent | 73.5, 75.2, 79.5 | 144, 145, 177 | 119, 119, 123 |
| Machines have computed | 71.5, 78, 80 | 129, 151, 178 | 113, 123, 126 |
| Clients have their answers | 20.8, 55.3, 80.7 | 47.5, 88.5, 180 | 48, 113, 131 |
| **Slots' time, until 90% had computed** | | | |
| Computing | 29% | 14% | 21% |
| Sending and storing, in the worker's process | 5% | 4% | 4% |
| Sending, in the kernel and the network's tunnel | 7% | 6% | 7% |
| On disk | 0 | 0 | 0 |
| Stolen by the machine's host | 12% | 8% | 10% |
| Waiting for inputs or an executor, with tasks assigned | 37% | 46% | 34% |
| Waiting, while ready tasks were not assigned | 4% | 21% | 16% |
| Waiting for clients, or with tasks queued elsewhere | 5% | 2% | 9% |
| Processor seconds: executors; the scheduler | 17,848; 53 | 16,864; 120 | 20,910; 110 |
| GB fetched from peers | 452 | 534 | 483 |
| **Why the last were last** | The merges of a rechunk of 178 GB in chunks of 4 MB. Three of the last four machines lost 19 to 28% to their hosts, against a median of 6% | The same rechunk, whose merges ended at under 120 tasks a second for the last minute, with links nearly idle | A job of quantiles |

The quickest night computed for its first 34 s, with the scheduler's core 75 to 88% full. For the other 47 s slots computed for 8% of the time, mostly behind rechunks. The scheduler used 58 µs a task there, and 130 in the slow night, where a fifth of the slots' time waited for it.
So the next gains are in the merges of rechunks with small chunks, and in the scheduler's cost for a task. New pages are still the executors' largest item, at 2,857 of 15,992 s.

## 499 machines

One run each, on 3005f7a1, in `benchmarks/results/five-hundred.jsonl`. [The runs before 0.3.0](a-thousand-machines.md) took 272 s and 103 s, on other machines.

| Run | Result |
|---|---|
| The stencil on 998 workers; a tenth destroyed at 70 s, and a tenth cut off from 100 to 145 s | **Cut off at 400 s,** with 1,995,721 of 2,000,000 tasks done and 400 more ending each second. So its answer was never checked, and it was not run again. Exactly the 200 faulted workers were given up, and 3,199 tasks were made again. The scheduler's core was full throughout, at 189 µs a task |
| The rechunk of 250 GB on 898 workers | Exact, in 195 s. 2 links were called slow, with 48 isolations of workers that were all used again. 48 values were made again, and 764 GB sent |
| A calm stencil of 200,000 tasks on 898 workers, in turns | 2cd11efb took 47.5 and 49.2 s, at 193 and 196 µs a task. 3005f7a1 took 45.5 and 49.2 s, at 183 and 185. All were right |

So the scheduler's cost is the host's doing, and not new code's: that host withheld over half the time that the machine wanted. But the design has no slack there, since 998 slots of 0.1 s need 100 µs a task or less.

## 15 TB in the large simulator

`benchmarks.parts.night_placement` has sixty users and four kinds of job, with tasks' times that were measured for 0.3.0. Machines have 8 slots and links of 250 MB/s. Each row is one run, with `--task-us 16`, which comes to 35 µs of the scheduler for a task.
That is kinder than the 58 of the best real night.

| Data and machines | Simulated | Tasks begun | Slots busy | The scheduler's core | GB moved; spilled |
|---|---|---|---|---|---|
| 2.5 TB on 100 | All of it, in 49.8 s | 1.05 million | 36% | 74% | 554; 6 |
| 15 TB on 800 | The first minute | 28% of 6.15 million | 6% | 100% | 165; 741 |
| 15 TB on 1,250, which is 10,000 slots | The first minute | 27% | 3% | 100% | 95; 674 |

**The scheduler's core gives first, and more machines add nothing.** At that pace the night needs about 215 s, or 360 s at 58 µs a task, while its work on 6,400 slots is 13 s. Fewer tasks, from larger chunks, are the only remedy that a user has.

**Disks may give second.** The 800 workers held at most 3.3 GB each on average, and spilling begins at 20. So a few held far more than their share. That resembles the real night that was cut off, whose scheduler was also starved. We did not follow this up.

## What failed

- The benchmark's sampler read its port from the environment inside tasks, which now have their script's variables. Every sampled night on separate machines failed. The rehearsal with local processes found it.
- Both time limits were too short for these hosts, so two runs have no end.
- Two simulations of the whole 15 TB were stopped unfinished after 38 minutes each. So the later stages, with most of the rechunks' traffic, have not been seen at that size.
