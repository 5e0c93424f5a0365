# Splitting state from I/O: what others do, and what we took

**The problem.** A scheduler's worst bugs are races between a decision and a late message. They
appear once in millions of tasks and cannot be reproduced from a live cluster. We wanted every
failure to replay, and a simulator that runs the production code.

## What we read

| System | How it splits | Where that leaks |
|---|---|---|
| Dask distributed | The worker is events in, instructions out. The scheduler is not. | The worker's machine reads the clock and can spill to disk in mid-transition. One record per key serves both computing and fetching, which takes 15 states, two of them "cancelled" and "resumed". Only some messages carry a run id. |
| Ray | Each submitter owns its objects' locations and lineage. | The owner's death is fatal, and determinism is assumed. |
| Spark | The driver owns locations, and tasks carry an epoch. Checksums catch changed recomputations. | Recovery is by whole stages. |
| HyperQueue | Workers are prefilled, and moving a task is an explicit retraction. | It passes no values between tasks. |
| etcd's raft, quinn, h11 | One entry point checks staleness. Time is an argument. Outputs leave as a batch. Legal moves are data. | |
| TigerBeetle | A seeded simulator, with a fault phase and then a phase that must converge. | |

## What we took

* Both cores are pure, the scheduler too, with a single `step(now, stimuli)`.
* A run, a value and a transfer are separate records, all named by assignment. The worker has 6
  run states and 8 value states, and none means "used to be something else".
* Handlers record; one pass at the end of the step decides. Lost wake-ups were the largest class of
  hang in the bug reports we read, and this leaves handlers nothing to forget.
* Legal moves are tables, but the hot loops do not call a `move()` function. The simulator swaps in
  a checking `bytearray` and checking record classes, so production pays nothing for the tables.

## Where we left the starting design

These were settled by reasoning, before any code ran. Measured decisions have their own entries.

**No refresh protocol.** The starting design let a worker ask where a value had gone, one request at
a time. That needs a "missing" state, a deadline, and a rule for answers that cross reassignments.
Handing the readers back needs none of them, since the scheduler already decides afresh for every
task that returns. The report's size follows the worker's queue, not what the dead peer held.

**Losing a value does not cancel its assigned readers.** Superseding them gives a simpler invariant,
but throws away running tasks that already have their inputs. With a death every few seconds, a
two-minute task might never finish, and a running `at_most_once` task would fail for nothing. So an
assignment keeps the inputs it was given, and is cancelled only if a recomputed input differs.

**Losing a value does not visit its readers either.** There may be a million. The count of missing
inputs is only a lower bound, and a damaged graph's tasks are looked at again when assigned.

**A replica is listed when it is ordered**, not when it is reported. Adopting a reported copy races
with its release. Listing it first means that the release always follows the order in one stream.

**Relay instead of "run it at the holder".** A task may have inputs on two holders that cannot reach
each other, so the relay is needed anyway, and one way of escalating is enough.

**A broken link is probed.** Waiting out a 15 s lease for every killed process would dominate the
makespan, but a dropped link must cost nothing. A refused connection on the worker's own port tells
them apart, with [a guard against firewalls](scheduler-process.md#noticing-a-death).

**Outputs are handed over at the end**, as one consistent announcement. Delivering them as they
finish would make some rollbacks impossible.

**An import never runs.** A task that reads a persisted value is given the source's assignment
directly. Running an identity task for each chunk would have copied the whole dataset.
