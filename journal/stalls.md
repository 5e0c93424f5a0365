# Stalls of a scheduler that is crowded, or large

The limit is 100 ms. It was missed when 800 real workers joined (226 and 314 ms), and in a night
with 10 GB of graphs (300 ms). Guessing had failed once, so this time each long gap of the stall
meter was recorded with the thread's processor time, its wait in the run queue
(`/proc/thread-self/schedstat`), its page faults and context switches, and the time in each part of
the driver. All figures are from a shared 32-core virtual machine, at a load average of 15 to 75.

## Joining: it was not running

| Stall | Processor | Run queue | Times preempted | Spent sending orders |
|---|---|---|---|---|
| 366 ms | 39 ms | 327 ms | 488 | 283 ms |
| 299 ms | 29 ms | 269 ms | 433 | 261 ms |
| 174 ms | 18 ms | 156 ms | 276 | 133 ms |

Handshakes, accepts, the log and the collector, which we had suspected, hardly appear. A step that
writes to hundreds of workers is preempted hundreds of times, presumably by the worker that each
write wakes, and then queues behind 1,600 processes that are starting.

Linux divides processors among sessions before it does among processes. So the scheduler now has a
session apart from its workers, in `LocalCluster` and in `tidegraph up`. Run alternately:

| `benchmarks stalls --tasks 20k`, joining | Longest stall, ms | Another client's slowest graph, s |
|---|---|---|
| One session | 186, 262, 391 | 0.8, 0.8, 1.3 |
| Its own session | 56, 46, 52 | 0.7, 3.6, 0.7 |

The other client is no better off: its task needs one of those workers. And the cure depends on the
kernel's `sched_autogroup`, which does not apply inside a control group that has the CPU controller,
as most containers do. There the scheduler needs a container or a machine of its own.

Sending a step's orders in slices would also have satisfied the meter. It was not built, since no
order would have left any sooner.

## A night: four causes, not one

We expected the fork for snapshots, and writes to the log held up by writeback. The first was real.
The second was not seen, though it remains possible.

### The fork

A fork copies a page table entry for every 4 kB. Three things were done.

**Fewer forks.** A segment had to be as long as its own snapshot. But a growing scheduler's next
snapshot is larger: the night wrote one of 8.6 GB to be rid of 1.3 GB of steps and a snapshot of
4.8. Now a segment also lasts until it is as large as the core is at present.

**Huge pages, just in time.** Before a heavy core is forked, a thread has the kernel merge the
process's pages (`MADV_COLLAPSE`). That takes about 2 s a gigabyte, beside the work. Asking for huge
pages from the start was not tried: they are split by writes while a child lives (a third of them in
150 steps), and a fault may have to compact memory on the event loop.

**A turn of its own.** The step after a fork copies every page that it writes to, and took 55 to
75 ms. It no longer follows the fork without a look at the sockets.

| | Small pages | Merged |
|---|---|---|
| Fork of a night's own snapshot of 8.8 GB, while replaying its steps | 205 ms | 12, 10 ms |
| Longest stall: 60 trees of 2 million tasks, scripted workers, a forced snapshot at 9-10 GB | 268, 217 ms | 51, 56 ms |
| Fork at 3.8 GB, with the machine's memory nearly all in use | 94-122 ms | 31-72 ms |

In the last row the kernel merged only 20 to 84% of the memory in one pass, so there are now four.
**It is still a best effort**, and does nothing before Linux 6.1. The first trial also grew the
process from 8.8 to 11 GB by filling in holes, so sparse stretches are left alone.

### The garbage collector

A night of 28 graphs stalled for 437 ms, of which 408 were a collection of the *middle* generation.
We had expected a full one, and had already put those off. But Python counts objects, and a graph is
a few hundred, some with a million entries. So graphs stayed young for minutes, and were then all
scanned together. Now the young are collected every second, and everything only while the core is
light, or once a day. Little is risked: a small night with 18 deaths left four objects in cycles.

### Columns that were copied as they grew

Steps that took in structure ran for 65 to 85 ms, mostly in page faults. Once glibc has freed a large
block it serves such blocks from its heap, where growing one means copying it. With the threshold
fixed at 2 MB they are remapped instead. While 28 graphs arrived, such stalls over 70 ms went from
eight to one, in one run each. The price is that the ends of each column cannot be merged, about 15% of
the memory, which is most of why the second row above is slower than the first. The index of
recipes, which was caught growing for up to 100 ms, is now mapped once at its full size.

### Recipes that had left the page cache

Stalls of 78 and 129 ms were spent asleep while sending orders, and samples of another night found
the loop in `pread` for as long. Recipes are now read with `RWF_NOWAIT`. If they are not there,
that worker's orders wait while a thread fetches them.
Blobs and uploads are still read by the loop, and can still block.

## What is left

With these changes, a night of 28 graphs on 12 workers had a longest stall of 80 ms in its
first 335 s, after which it was stopped. It took no heavy snapshot in that time. The longest stalls
were then ordinary steps of the core, of 50 to 65 ms, on a crowded machine. A full night has not been
run with them yet.
