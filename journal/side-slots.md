# Side slots: where a small graph's slowest seconds went

## The problem

In the night of 2.5 TB on 100 machines, a graph of nine trivial tasks took 0.34 s at the median and 2.4 s at the slowest. We suspected executors' starts, since it meets a new worker nearly every time.

The scheduler's log of that night says otherwise. These are seconds in the six slowest of 126 graphs:

| In all | Until its first tasks were assigned | Until they were reported | Its last task |
|---|---|---|---|
| 2.18 | 0.15 | 0.10 | 1.93 |
| 1.70 | 0.52 | 0.66 | 0.52 |
| 1.57 | 0.03 | 0.73 | 0.81 |
| 1.54 | 0.02 | 1.06 | 0.46 |
| 1.39 | 0.34 | 0.67 | 0.38 |
| 1.11 | 0.10 | 0.15 | 0.86 |

A start takes 30 ms for such a graph. The scheduler had put all these tasks ahead of their workers' queues. But every slot there was in another graph's run, or the last task's inputs waited behind a bundle ([H411](bug-h411-a-small-input-waits-behind-a-bundle.md)). The log cannot tell those two apart. On one machine, a trace of every batch showed waits of up to 0.7 s for a slot, with nothing to fetch. Joining tasks makes runs longer still.

## The options

| Option | Outcome |
|---|---|
| Shorter units | They are already cut at 65 ms for each slot. The long runs are single tasks |
| Keep a slot free | It would cost a quarter of a machine of four cores |
| Move the task after a wait | Another round trip, to a worker that may be as full |
| One more slot, for whichever prompt graph has waited 50 ms | Tried. The last tasks of large graphs are prompt too, and they took it. Waits of 0.7 s remained |
| **Two more, one for a user, and not for runs that are known to be long** | Chosen |

A worker decides this alone, with the extra slots that the scheduler can already lend. So such a run is the first to be stopped if memory runs out. A user with a cap gets none, nor does a task that needs a resource.

A graph's first tasks may prove long. Their user then has no side slot on that worker until a later prompt run is brief, so a stream of long futures does not widen a worker for good.
What side slots finish counts as the worker's progress, and could [hide a stalled queue](bug-h81-a-guest-hides-a-stalled-queue.md). So they close once no other slot has moved for 5 s.

## What it gained

`lab-night --total 8GB --users 24 --workers 1 --slots 4`, without quantiles or Zarr, on four cores of a busy machine. These are the slowest small graphs of about 30, in seconds, from one run each.

| f2495060 | 3.23, 1.20, 1.13, 0.48 |
|---|---|
| With side slots | 2.88, 0.36, 0.29, 0.25 |

**The slowest is the night's first, and has another cause.** No graph has been timed yet, so queues are short and nothing is prompt. Its last task then waits at the scheduler until each newcomer has had a first turn, and each of those starts an executor. With tiny graphs prompt in such a crowd, the slowest took 1.0 s.

## A free slot that has the client's executor

The core gave a batch to its last free slot, though another free one might hold that client's executor. A second executor was then started. It now prefers that slot. We did not time this by itself.
