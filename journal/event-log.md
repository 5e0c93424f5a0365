# The event log

The log is always on, so it sits on the path of every task. It must hold every step that anyone
acted on, even after a SIGKILL; stay within a size; and never stop a graph.

All figures are from one 32-core virtual machine (Python 3.11, ext4) that other work was sharing,
at a load average of 10 to 20. `python -m benchmarks.parts.eventlog_costs` repeats the synthetic ones.

## What a step costs

A record is the step's time, its stimuli in MessagePack, and an xxh3 of its encoded instructions.
The instructions are not stored, since a replay makes them again.

| Tasks reported and assigned in a step | Cost of logging it | Bytes a task |
|---|---|---|
| 1 | 1.8-2.0 µs | 94 |
| 16 | 3.4-3.7 µs | 28 |
| 256 | 21-23 µs | 23 |

The recorded steps of a real 100,000-task stencil on 8 workers were also fed to fresh cores with
the log on and off, five times each, alternately. The scheduler took 483-604 ms without and 502-669
ms with, so its cost was lost in the noise. One worker, which ran about 14,700 of the tasks, took
a median of 82 ms without and 98 ms with: 1.1 µs a task.

A stencil of 2 million tasks left 41 B a task of steps and 8 B of key names in the scheduler's
log, and 52 B a task in all the workers' logs together.

## `write()` or a mapped file

Either survives the death of the process. A mapped file saves the system call. Both are in
commit 2bd545f.

| Record | `write()` | Mapped, preallocated |
|---|---|---|
| 64 B, two runs | 0.96, 1.24 µs | 0.46, 0.83 µs |
| 4 kB, two runs | 3.2, 4.5 µs | 9.9, 2.0 µs |

`write()` stayed. Half a microsecond a step is not worth a disk error arriving as SIGBUS, or a
file whose length says nothing about where its records end, which shipping relies on. The price is
that a disk which blocks, rather than fails, stalls the process. That follows from logging a step
before acting on it.

## Snapshots: fork, or pickle in the loop

Old segments can go only if a later one starts from a snapshot. The scheduler may not stall for
100 ms, and its columns can fill gigabytes. Both ways are in commit 2bd545f.

| State, in columns of 8 MB | Pickled in the loop | Stall for the fork |
|---|---|---|
| 1 GB of `array.array` | 0.9 and 4.2 s | 10-20 ms |
| 1 GB of numpy | 0.7 s | 7-10 ms |
| 4 GB of `array.array` | 19 s | 30-90 ms |
| 4 GB of numpy | 2.9 s | 21-31 ms |
| 10 GB of `array.array` | not run | **108-137 ms** |
| ... with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | not run | 48-59 ms |
| A real core in the middle of 2 million tasks (160 MB) | not run | 5-6 ms |

Forking won, but it is not free: it copies page tables, at 10 to 20 ms a gigabyte. **Somewhere
between 4 and 10 GB of state, each snapshot breaks the 100 ms bound**, unless malloc is told to use
huge pages. That was measured on columns that were mostly left alone between forks; writing to a
huge page while the child lives splits it, so a busy scheduler may gain less. While the child lives,
the parent's first write to each page also costs 3 to 5 µs.

A segment is an eighth of the size limit, but never shorter than its snapshot, so snapshots at most
double what is written. The newest snapshot is never removed. So the limit cannot be kept when a
snapshot is more than about a quarter of it, and a warning says so.

## Wrong guesses

* *That a core is simply picklable.* A worker's runs and values refer to each other, so a row of a
  stencil is one chain, and pickle's recursion overflowed on a queue of 20,000 runs. Real runs with
  small segments had all passed; it was found by reading the worker's state. Snapshots are now
  written breadth first (`flat_pickle`).
* *That pickle streams arrays.* It does numpy's, but it copies an `array.array` and keeps every copy
  until the end. Passing the buffer instead took a 1 GB snapshot from 2.0 s to 0.6 s, though
  the old way varied fourfold between runs, so the surer gain is the memory.
* *That the log's folder could wait for the first step.* Workers look for the scheduler's folder as
  they join, to log beside it, and the first to join found nothing.

## Torn, or corrupt?

A killed writer leaves a short last record, which must be tolerated. But a damaged length in the
middle of a file also points past the end, and would hide everything after it. So a record has its
length twice, once inverted, as well as a checksum. Each segment's header gives the number of its
first step and how many steps before it went unlogged, which exposes an earlier segment that was
cut. The tests cut a log at every byte and damage every byte. One case cannot be told apart: the
*last* segment cut short looks just like a process that died earlier.

## Reading

`why` and `timeline` replay, because decisions are not stored. They start from the last snapshot
before the graph, so they cost about as much as the scheduler's core did since then: `why` took
1.5 s on a graph of 100,000 tasks and 11 s on one of a million. On a busy cluster that includes the
other graphs' steps. `why --brief` asks the live scheduler alone.

## Not done

A step is written after the core returns, so one in which a core never returns is not in the log.
Nothing is synced locally: a power cut loses the last seconds. Shipped copies are synced.
