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
