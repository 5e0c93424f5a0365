# Thousands of jobs, outside the core

## The problem

The core now looks only at the graphs that are awake. The rest of the scheduler's process still walked every graph at its ticks, and clients asked about every job each second. Profiles of 4,000 queued jobs and of 20,000 ended ones showed which walks mattered.

## What walked, and what it does now

| Walked every graph or job | Now |
|---|---|
| The jobs' records, four times a second. Each new one was also looked at twice, and saved at 5, 10 and 20 s | A tick takes 100 in turn, for 5 ms at most. Those that the core has settled go out of turn |
| Turns at writing, after each step | Only those of graphs that are awake or have just settled |
| Missing values and suspended graphs | `Cluster.awake` |
| Stored blobs, unsaved graphs, a client's graphs, and the refuge's packs at each graph's end | Each has an index |
| A client's questions about detached jobs, and about unmet needs | With over 100 jobs, the period doubles with a job's age, up to a second for each hundred. A job that another client has taken is still asked about each second |
| A full garbage collection, each minute | It is put off by a second for every five graphs |

`tests/scheduler/test_many_jobs.py` fails if any one call in the runtime runs a line for half of 800 graphs.

Every figure below is one run on three cores of a busy machine, whose speed varied by more than twice.

## A backlog

4,000 jobs with 31 s of work took 90 s when the core's ticks and the driver's had first been mended. Clients asked 287,000 times about their jobs, and the core still began every job before it ended one. With both put right they asked 36,000 times, and the jobs took **38 s**. The two changes were not timed apart, and 10,000 jobs were not run.

## A restart with 20,000 ended jobs

| Change | Why |
|---|---|
| No garbage collection while the state loads | With it, a first answer took 7 to 9 s at 6,000 jobs. Without, 9 s at 10,000 |
| A snapshot once the scheduler is quiet, if the log would take a second to replay | Replaying was 38% of a restart. It was then 2% |
| The history is put right in one transaction | It was one for each job |
| A graph that only keeps results stays dormant, if its workers have what they should | Rousing all made each tick take over a second |

Before the last of these, a first answer took **12.8 s, against a target of 5,** and it has not been timed since. Imports took 0.9 s, the snapshot 2.2, the graphs' own files 2.6, the core 4.5 and the wait for witnesses 0.7.
The rest of the way needs ended graphs' data to be read only when it is asked for. That was not built: descriptions bind turns at writing and name stored blobs, and damage would be found only after work had begun.

## A drain of 10,000 futures

Without storage all were in the refuge after 24 s, of a grace of 30. A batch of packs now shares one sync of its folder.

With storage, 6 of 40 sampled futures were lost. One step swept thousands of graphs and took 4 s, so workers took the scheduler for gone, and bequeathed 6,713 packs beside the ordered ones. A step now repairs a hundred graphs at most. Snapshots wait while every worker drains, and pools keep their threads for half a second.
**The drain has not been measured since.** Two tries ran out of time, mostly in making their futures, at loads of 65 to 100. Nor has the first read afterwards been timed, which once had not ended after 40 s.

Storage and the refuge still take the same packs in the same order, so their rates do not add up. Each pack on storage costs a file and four syncs.

## The night's process

On 100 machines, 36% of the samples were in the core, 24% in the event loops' own reads and writes, and the rest was spread thin. The multiplexer, which is part of those, had 19%. That is about 90 µs for a frame.

So uploads now wait with their held reports, and a worker's counters and samples wait up to 0.3 s for one. By the counts of messages that may save a fifth of the frames that come in. It has not been timed.
A sync's thread wins the GIL back after each of some twenty calls, so the process now switches threads after 0.5 ms. That has not been timed alone either.

Not built: letting lone releases wait in a paced cluster, which holds memory longer for about 1%. And more direct connections, which would lower the total and fill the one core that matters.
