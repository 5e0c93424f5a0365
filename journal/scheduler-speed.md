# The scheduler's bottlenecks, in the order found

Figures are microseconds a task. "Core" is `python -m benchmarks.parts.scheduler_core`: the core alone,
with instant workers. "Whole" is the wall time of a `get` of 200,000 zero-work tasks on 16 workers.
Both were taken on a shared machine, twice each, and differences under 15% mean nothing. Results
from a quiet machine are in `docs/performance.md`.

## Where we started (6ea1162)

Columns and plain loops, one handler call for each report.

| | tree | stencil | shuffle | random |
|---|---|---|---|---|
| Core, 16 workers | 2.6 | 5.9 | 4.1 | 10.0 |
| Whole | 7.5-8.2 | 13.1-14.4 | 8.4-8.6 | 17.6-19.9 |
| ... of which compiling, before anything runs | 1.3 | 2.0 | 2.0 | 5.9 |

The scheduler's processor time and the compile added up to the wall time, while workers had a
tenfold margin. So the scheduler came first.

## 1. A fixed cost for each report

With 800 workers and one task to a report, the core took 27 µs a task, and the profile was all
set-up: the gate, accounting, binding columns to locals. Tuning each would have saved little. Now
all of a step's `Finished` reports for a graph are joined into one set of columns, checked once,
and counted down once: by numpy from 64 tasks, and by the plain loop below that. A busy scheduler
finds more in its inbox, so it gets cheaper just when that matters.

Both forms stay. The design's own measurement had numpy at 71 µs for a batch of one, which would
have tripled the cost of a lone task. The simulator draws the threshold at random, so both are
soaked. In the same change, a window came to be refilled when half empty and not after each task.

| | tree | stencil | shuffle | random |
|---|---|---|---|---|
| Core | 1.5 | 5.1 | 2.2 | 4.1 |
| Whole | 4.7-5.1 | 10.6-12.0 | 6.7-6.9 | 11.0-12.9 |

One task to a message, on 800 real connections, went from 21-24,000 a second to 42,000.

## 2. A stencil has little ready at a time

The stencil hardly gained, and its profile was flat. We nearly settled for trimming four things by
5% each. But the telling number was tasks per report: 34, against 230 for the tree. A layer 1,000
wide gives each of 16 workers 62 tasks, so every fixed cost is paid for each layer.

Assigning ahead had looked only at the next index, which follows chains and trees but not grids.
Now, when tasks are quick and few are ready, a worker also gets every task that waits only for
tasks in the same message, transitively. On a stencil that is a wedge of many layers; nothing in the
rule knows about stencils. The worry was that one worker would take a growing region and serialise
the graph. The window caps a wedge, and in these runs no retraction was needed.

| stencil | Core | Whole | `Finished` reports |
|---|---|---|---|
| Next index only | 6.3 | 12.1-12.9 | about 6,000 |
| Wedges in the scheduler | 3.1 | 8.9-9.9 | 4,800 |
| ... and in the worker's batches | | 8.4-8.5 | 1,600 |

The worker had the same flaw, and cut the wedges up again. Its own cost fell from 29 to 16.

## 3. A fixed cost for each worker served

At 800 workers, steps reached 199 ms although they were budgeted, because the budget counted tasks
and not messages. Charging each `Assign` had been tried once and seemed to backfire, with 24 times
the retractions: workers that had not been reached yet looked idle. Balancing now waits for a step
in which dispatch has finished.

The input columns of all a step's `Assign` messages are gathered in one numpy pass, and in a busy
step a lone `Release` waits up to 100 ms for another message to the same worker. With scripted
workers and batched reports, the scheduler's whole cost went from 8.2 to 5.9.

## 4. Connections, not the scheduler

800 workers on 50 ms tasks were 81% busy. We expected the scheduler, but it used 0.13 ms a task and
each worker 1.3 ms. Slow tasks are dealt one at a time, so a reader's eight inputs were on eight
workers, and nearly every fetch began with a handshake. A worker now gets first refusal of a run of
up to 128 roots, which stay in the scheduler's queue where anyone may steal them. With 200 workers,
a worker's cost fell to 0.85 ms, `Release` messages by four fifths, and busy slots rose from 92% to 95%.

## Fairness starved old graphs

This one was found by the chaos run, as a broken promise. The front of the fair queue moved only
when the graph at the front was served, and newcomers start a little behind the front. A steady
stream of small graphs therefore kept older ones waiting for up to 105 s. The front now moves with
every service. The simulator had missed it, since its clients stop submitting.

## Not built

* **Socket work in another process.** Reading and writing frames is about a third of the scheduler's
  time with one task to a message, and under a tenth with batches. Passing the messages on to the
  core would cost a good part of that again.
* **A native module.** The profile is flat, and the project must install without a compiler.
* **Partitioning the graph in the client.** It would add to the compile, which is already 25 to 45%
  of the wall time, and wedges and runs of roots find much of the same locality for nothing.

## Later

**One task to a message** stayed at 41-46,000 a second on a quiet machine, against a target of
50,000, with the time split evenly between the core and the driver and no single cost above a
seventh. Frames that arrive in one read now become one stimulus, and a worker's consecutive reports
are accounted for together. Two runs on a shared machine gave 45,000 and 59,000.

A busy scheduler finds about six of those frames in each read. Passing them through the stream's
layers together saved about 1 µs a task, and 5% in all: less than half of what we expected. The gain
came from joining their reports into one as they are decoded, which a worker might have done itself.
The log then encodes five lists and not thirty, the core checks one report, and the parts are freed
while they are still in the processor's cache. Four pairs of runs, alternately, on a shared machine:

| | Messages a second | Core and log, µs | Driver and kernel, µs |
|---|---|---|---|
| Before | 47,100, 44,300, 49,000, 41,800 | 9.0-10.6 | 10.3-11.8 |
| After | 76,500, 61,000, 60,700, 76,600 | 5.6-7.2 | 7.3-8.9 |

Batched reports did not change. Nor would lone messages that each came in a read of their own, but
then the scheduler is not behind. Logging the bytes as they arrived was not built: it could have
saved 4%, and cannot be done for a joined report.

**800 real workers joining** stalled the scheduler for 226 ms, but scripted ones for 45. We took
it to be waiting for a core behind 1,600 starting processes, and had such crowds lower their own
priority (commit 5977183). The stall was then 314 ms on a slower machine, and another client's
slowest round trip rose from 0.9 s to 5.8. That was removed. The cause was found later: see
[stalls](stalls.md).

**Sixty graphs at once** leave each worker's queue for each graph short: about 50 tasks to an
`Assign`. Filling a worker from every queue of one graph (commit 62acf73) measured no faster in a
small night of 24 graphs, 40.2 s against 38.6, once each, and was removed. It was not tried at
full size.

**The tail of a full night showed what that small test had hidden.** With 45 graphs left on 40
workers, the scheduler did 28,000 tasks a second, in messages of 21 tasks. Two rules that suit one
graph were to blame. Ready tasks were divided among all idle workers, although other graphs had
plenty for them. And fair shares counted only slot time, so graphs that dribbled out tiny messages
took most of the scheduler, while shuffles with 26,000 ready tasks each got almost none.

Now each `Assign` is billed to its graph, and in a crowd of graphs of quick tasks a graph's ready
tasks are neither divided nor left in separate queues. On 42 graphs of 80,000 tasks (stencils,
shuffles and random graphs), 40 workers and a death every 1.5 s, that took 81 s against 121, one
run each, side by side. The three parts were not measured apart, nor in a full night.

## Small graphs beside a fast one

The slowest 1% of 100-task graphs took 205 ms before wedges and 450 ms after, one run each on one
machine, against a target of 250. In a trace of every sample, all the slow ones came while the
2-million-task graph was running. The trials below were single runs on a heavily loaded machine.

| | Median, ms | p99, ms |
|---|---|---|
| As it is: up to 1,024 runs assigned to a slot | 87 | 640 |
| A small graph does not wait for room in a window (commit e34ef49, removed) | 72 | 587 |
| Up to 384 runs to a slot | 104 | 308 |

So our guess, that small graphs wait for room, was wrong. The tail follows the number of runs in
flight, which suggests that each report of a small graph queues behind thousands of others at the
scheduler.

The limit is now lowered, for a minute, whenever a small graph arrives while a large one is running.
Letting small graphs' reports go first would have meant reordering a worker's stream. We chose
3,000 runs from these trials, one each on a shared machine. ([Later](crowds.md), it came to apply only while reports flood in.)

| Runs in flight on 16 workers | Median, ms | p99, ms |
|---|---|---|
| 16,384 | 85 | 342 |
| 4,000 | 60 | 155 |
| 2,000 | 50 | 123 |
