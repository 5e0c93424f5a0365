# Crews: sixty users' jobs, each on few machines

## The problem

The rebuilt scheduler placed one graph well, and still scattered sixty. On 48 machines, the same 40 GB moved up to 5.5 times
the bytes as sixty users' jobs, and took up to twice as long ([the table](#on-48-machines)). There were three causes, and only the first was suspected.

1. **Every graph was cut into as many stretches as there are machines,** and a worker with room served whichever user's clock was lowest.
   Each cut moves a few partial results, or a halo.
2. **The plan laid every graph over the whole ring,** and pulled tasks towards workers that had nothing else of that graph.
3. **A chunk that is cut into sixteen days counted as hot,** so each reader bore a sixteenth of the cost of moving it. With the plan's bonus
   that sent 33 MB across the network for a slice of 2 MB. A job of 200 MB moved 800.

## The design

A graph's *crew* is the workers that have a part of it. A worker serves its own graphs by the fair clocks, as before. Another graph
competes with those only after a *toll* is added to its clock: nothing for its first worker, half the head start once it has the machines that it
is due, and never the whole, since no clock lags by more. An idle worker joins anything. Roots are dealt by the graph's share of the cluster.
This replaced the rule that kept a user to twice their share of the workers.

Nothing assigns machines to graphs. So nothing has to be redone when a user comes, a graph narrows or a machine dies, and a crew that is
too small mends itself, because its clock falls behind. An explicit partition of the ring was not built: every arrival would move all its edges.

Three smaller rules go with it.

- **Near its end, a graph is left up to a machine short.** As small jobs finish, everyone's share grows, and exact shares would cut each
  remaining job again and again. With under 10 s of work for each member, the odd machine goes to the longest backlog instead.
- **A hot value's readers share the cost of one copy for each member,** and not of one copy in all.
- **A graph that has filled a worker moves on,** if most workers have room. Without that, 6.1 GB of a graph of 9.6 GB were spilled; with it, 0.2. [It now moves on much sooner](shared-night.md).

## The options

`python -m benchmarks.parts.shared_placement` plays the real jobs' recorded graphs on the large simulator. For the old policy its bytes were within a
quarter of the real machines' for the anomalies, and up to twice theirs for the reductions. GB moved by sixty users, and seconds for the anomaly:

| | Overlap, 32 MB | Overlap, 4 MB | Anomaly, 32 MB | Anomaly, 4 MB |
|---|---|---|---|---|
| *One user* | 1.1 | 1.1 | 22.7 (22 s) | 52 (29 s) |
| Before | 4.7 | 14.0 | 73 (45 s) | 68 (33 s) |
| Tolls alone | 2.5 | 4.1 | 51 (45 s) | 33 (30 s) |
| ... with causes 2 and 3 mended (7a18fde) | 2.2 | 4.0 | 26 (24 s) | 33 (27 s) |
| ... an idle worker takes the longest backlog, unless a toll is paid (4c0a809) | 2.1 | 3.7 | 24 (24 s) | 34 (29 s) |
| ... no cut at all in a graph's last 5 s | 1.5 | 2.5 | 18 (21 s) | 27 (26 s) |
| ... **a machine short in its last 10 s** | 1.6 | 2.7 | 18 (24 s) | 24 (28 s) |
| ... and crews in proportion to jobs' sizes (4c0a809) | 1.6 | 2.8 | 20 (23 s) | 25 (28 s) |
| ... its end judged by measured pace (6ac1a74) | 1.8 | 3.1 | 22 (26 s) | 29 (30 s) |

Each is one to three runs. No cut at all is as good, but a job of 9 s would then get one machine where it is due 24. Crews by size gained nothing, and went.

## On 48 machines

`python -m benchmarks fleet-sharing`: one core each, TLS, the default configuration, 40 GB. Each user has their own credentials and process, and all 72 answers were right.
Each figure is the median of three runs, which are in `benchmarks/results/sharing.jsonl`. Before is befa510 and after is ae4e270. They ran on two sets of machines, so compare each with its own one user.

| One user, then sixty | GB before | GB after | Seconds before | Seconds after |
|---|---|---|---|---|
| Reduction, 33 MB | 0.34, 1.01 | 0.34, 0.43 | 0.90, 1.54 | 0.86, 1.22 |
| Reduction, 4 MB | 0.57, 2.20 | 0.55, 0.72 | 1.22, 2.45 | 1.23, 1.75 |
| Overlap, 33 MB | 1.17, 3.74 | 1.07, 1.04 | 3.24, 5.14 | 2.81, 2.75 |
| Overlap, 4 MB | 1.85, 10.1 | 1.75, 1.82 | 4.97, 7.85 | 3.95, 4.01 |
| Anomaly, 33 MB | 25.0, 63.7 | 26.5, 20.0 | 19.2, 36.7 | 18.3, 16.9 |
| Anomaly, 4 MB | 63.9, 72.6 | 61.0, 25.1 | 35.0, 40.6 | 30.5, 19.9 |

The reductions are within their gates only by the margins of 2 GB and 2 s: their ratios are 1.3 for bytes and 1.4 for time. The median user's wait for the 33 MB anomaly fell from 11.7 s to 3.9.
In that run a machine's seconds went, before and after: the worker's process 7.0 and 2.4, executors 8.7 and 5.6, the network's own work 8.7 and 3.0, the host 3.4 and 1.2, and idle 9.0 and 4.5.

## What a review found

It was reviewed before it was merged, and the tester's cases are now in `tests/sim/test_many_users.py`.

- A lone user's second graph waited for the first, whatever its priority: 57 s instead of 6. The test for a busy worker looked only at the user's clock.
- A graph near its end waited 170 s for its only member, which was in another user's long task. A worker that has finished nothing for two ticks now leaves its crews.
- Without the plan's pull, a stencil of small values got 9.5 machines of its 24. The plan still places small values anywhere.
- Merged with [the test of a large graph in its user's own crowd](crowds.md), that graph had a quarter of its share. It needs many workers to use one slot's time, and newcomers,
  who pay no toll, always came first. A graph of small values now pays none among its user's own. One of large values can still be held to too few workers by such a crowd.
- The toll at first grew without limit, and so could not be paid.

## Wrong guesses

- **That a narrow graph fell under half its share by waiting behind others' long blocks.** 9821db4 served it beside a full window, and changed nothing (0.49).
  It was stuck on two workers with other laggards, because a thief was assumed to have work of its own in that graph. Without that assumption the poorest of
  40 users got 0.62 to 0.77 of their share over six seeds. The old policy gave 0.35 to 0.82.
- **That pricing each split would save the rest.** It saved a tenth of the bytes, and some graphs took a seventh longer. It was not kept.

## What is left

- **Jobs that find the cluster idle are spread over all of it,** before any size is known. If their roots are large and not fused with their readers, sixty such
  reductions of 2 s move 2.4 to 5.7 GB where one moves 0.2. It is bounded by one round of roots for each idle worker.
- **One user's anomaly moves more than sixty users' do,** since xarray makes a task for each day, and a graph that holds much is dealt eight roots at a time.
  Allowing for what a serial run holds took the 4 MB case from 52 GB and 29 s to 30 GB and 23 s, and its peak memory from 17 GB to 28. That is undecided.
