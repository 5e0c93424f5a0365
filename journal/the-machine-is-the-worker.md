# The machine is the worker

## The default shape

One-slot workers on a machine copy values between them, and spill beside neighbours that have room. So a machine should run one worker. The
difficulty was that `--memory-limit` and `--resources` are each worker's: `worker --memory-limit 1GB` would have become 32 slots in 1 GB, and
`up --memory-limit 2GB` a sixteenth of the memory. Hence the rule: **only a command with no size at all changes**, and `--slots auto` asks for the same.

- A cluster of one machine has two workers. With one, a crash of that process would take both copies of every persisted value.
- 16 slots a worker is an extrapolation. On a small night of sixty clients, the worker of 8 slots used 0.4 to 0.6 of a core, its threads included. 16 was not run.
- A worker with neither `--count` nor automatic slots is still the command's own process, because people and tests signal it by its pid.

## What sixty clients cost it

Measured on 8 cores of a machine whose load was 10 to 220, so wall times mean little. "Tiny" is the night's sixty jobs with 4 MB each, which is all overhead.
It took **45 to 53 CPU s**. `perf` put 30% in `fork` and 24% in page faults: the worker started 450 to 770 executors, counted by polling.
It kept 64 idle ones whatever its slots, and then ended the one that had just run.

| Each change by itself | Before | After |
|---|---|---|
| 64 idle for each slot, and a client's surplus goes first. Tiny night: executors; CPU s | 455, 773; 49, 54 | 309; 29 |
| ... night of 8 GB | 333 to 489; 47, 56, 61, 76 | 245, 249; 47, 46 |
| Small disused executors end. GB a slot, 8 to 12 s after that night, with all sixty still connected | 0.23 | 0.09 |
| flox preloads under confinement. A new client's first small anomaly: CPU s of the worker and all below it | 1.34 | 0.165 |
| The fork server's heap in huge pages. The same; and a first rechunk | 0.165; 0.095 | 0.148; 0.080 |

The last two rows are means of 6 and 12 clients, alternating between clusters that ran side by side.

**flox had never been preloaded on a confined worker,** with the present numpy_groupies. numba makes a file in its cache folder as a cached function is defined, the thread
that preloads may write nothing, and the error was suppressed. `LocalCluster` is not confined, so no local benchmark showed it. Now numba is kept from its files while preloading.

## What did not work, and what is left

- **Preferring graphs that already have an idle executor,** in the worker's core, with one more slot for each second of a graph's work: 237 and 250 executors against 245 and 249.
  Probably the worker has too few graphs at a time to choose from. Fewer starts need the scheduler to keep a small graph to few slots. Not kept.
- **Sparing the executor's first faults,** by listing its essential modules in the fork server and preloading our own late imports. By a profile those are 1,300 of 3,600 faults, but on loopback
  `Modules.enter` touches the same pages anyway: 4,900 before, 5,100 after. Not kept.
- **One fork for two.** The intermediate process costs about 19 ms of 95, or 11 with huge pages. `clone(CLONE_PARENT)` would do without it, but skips the C libraries' fork handlers, by which some reseed themselves. Not tried.
- **The event loop** has no large cost of its own. Of its samples, 26% were in sends to executors and the scheduler, which includes being preempted by whoever is woken, 8% in `smaps_rollup`,
  6% lending segments, 6% swapping executors, 2.5% in the core, and 2.4% reading executors' sizes. The last would have grown with the larger pool, so a resting executor's size is now read once a second.
