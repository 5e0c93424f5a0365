# Checking the cores in production

**The problem.** Only the simulator checked moves against the transition tables, and the cores had two
assertions. Half of the bugs in this journal were met outside the simulator, where an illegal move
would have gone on silently and might have become a wrong answer.

## Options

- **Run the simulator's checked containers.** They make a Python call for each move, which is about what
  a task costs the hot loops altogether. Not measured again.
- **Check one step in a hundred.** It would be free, but would miss 99 of 100 rare events, and rare
  events are what the checks are for. Not built.
- **Make the move itself a lookup** (built). `run.state = TO_READY[run.state]` raises from any state that
  has no such move. A batch of moves is checked by one `bytes.translate`.

Besides the tables, each core asserts what it can without a scan: loads and byte counts are never
negative, an announced output exists, and a batch goes only to a free slot within the lease.
A worker whose check fails ends its incarnation. A scheduler stops, since half a step may have happened.

## The cost

`python -m benchmarks.parts.checks_cost` replays the logs of four graphs of 20,000 empty tasks under
valgrind. That counts instructions, so it does not depend on what else the machine is doing.

| Million instructions | Before (349de98) | After | |
|---|---|---|---|
| Scheduler | 2,458 | 2,500 | +1.7% |
| Four workers | 4,290 | 4,395 | +2.4% |

That is the worst case: the tasks are empty, and the count has the cores and the log, but no sockets
or executors. Our first count gave the same figure for both, because the replay ran in a child process.

## Timeouts, which a core cannot keep

A task's timeout looked like a timer for the worker's core. But the core knows only when it sent a
batch. An executor that takes longer to start than the timeout would be killed before it began, and so
would its replacement, for ever. A frozen machine would wake to find every task overdue, and a fault
would become a task's failure. So the driver counts ticks while a run is really in progress, and the
core is told `Overran`.
