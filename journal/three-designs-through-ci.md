# Taking three designs through CI

**The problem.** [The image](modules-as-an-image.md), [the kernel's record](kernel-records-what-a-run-wrote.md) and [cancelling](cancelling-does-not-interrupt.md) were built apart. None had been through all of CI, which takes about half an hour of a whole machine.

## The runs

| Files | How far it got | Failures, and their causes |
|---|---|---|
| fbb0a38b, without the three | Stopped after 11 minutes | An upgrade's test placed a module after the job that it belonged to, which only a new machine shows. The test now makes the job younger |
| 904dfa14, without the three | 8,640 passed, on 26 cores. Stopped before its last job | Chaos found an idle slot: [K19](bug-k19-tiny-spills-pass-for-a-slow-disk.md) |
| All three, to find failures | 9,265 passed | 41, and one hang. Most came from two designs meeting |
| Three more | Each stopped within minutes | None. Each gave way to a fix that had just arrived |
| 285a96b9 | Stopped at 3,839 passed | The installed demo, N151, and two right modules that were refused for calling psutil |
| 531207ca | Stopped | None of its own. A separate soak had found [K20](bug-k20-failed-graph-keeps-restoring.md) |
| d087b7e2 | Stopped at 146 passed | T93's script got a SIGINT after 2 s, from a sender that was not found. It passed alone. Tests on a real Slurm, which cancel by that signal, ran beside it, and the machine's process ids wrap within a minute. That is the likely cause, and unproven |
| 6de08636 | Stopped at 2,773 passed | A `jitclass` could not be loaded. The fix of V181 sent its entries in numba's tables, which numba makes again by itself |
| d1b4b171 | Whole, in 24 min 40 s on 32 idle cores. 9,455 passed | Chaos alone: see below |

## Chaos still misses its bound

A job of the kind "large persisted random" (seed 241123851117999, as in [K15](bug-k15-turns-and-hung-checkpoint-storage.md)) went on for 88 s without a fault, where 60 are allowed. Every other check of chaos held.
An earlier run on a busy machine had taken 98 s for the same kind of job. That was put down to the load, which was a wrong guess.

A replay of the scheduler's log shows two graphs of one client, each of 100,000 tasks. By their progress, the second reads the first.

| Seconds since the job began | First graph | Second graph | Another client's large graph |
|---|---|---|---|
| 19 | 34,352 done | 14,456 done, and nothing ready | 32,290 done |
| 51 | 83,367 | The same | 84,075 |
| 59 | 98,585 | 20,943 | 99,416 |
| 91 | | 97,376 | |

So the two ran in turn, each at about 1,800 to 2,400 tasks a second, and as fast as the other client's. A task took about 0.47 ms of a slot. The user had some twenty graphs and 32 to 52 of the 80 slot-seconds in each 8 s, and all users together had only 44 to 59. Chaos used 3.9 of its 6 cores. With only large graphs left, the cluster ran up to 12,000 tasks a second.

[The causes](why-chaos-missed-its-bound.md) were found later. These were the guesses then:

- Find where a third of the slots' time goes, since it is billed to nobody.
- Compare a task's cost under chaos with that before the three designs, when this job met its bound. A quiet benchmark found 1.4 processor seconds against 1.2 to 1.5.
- Let a graph that waits for its source lend its weight to that source.

**What was wrong with the method.** Restarting for each fix kept chaos and the soak, which come last, from running at all. One run that is left to end finds more than three that are stopped.

## What is left

- The source is longer, where the image was to take 2,000 lines from it and the record 1,500.
- A first call with own code still grows with the number of own modules: 0.21 processor seconds with 26, against 0.04 with one. Sending only those that the graph reaches would refuse a task that imports another by name, or unpickles one of its classes.
- A module whose import makes a set of text has the functions that make sets compiled again, in all own modules, at the first call. With 213 modules that took about 2 s, and the search for set-ups about 12 s.
- Sixty users' night has been run with the three designs only when calm.
- An independent tester sees ways to mend [V83](bug-v83-unsent-globals.md) and [V106](bug-v106-copy-of-a-modules-set-has-another-order.md), so neither may stay as it is.
- Undoing made [V171](bug-v171-other-looks-are-not-recorded.md), which 0.3.0 got right.
- What leave costs has not been measured: one round trip to the worker for each run that acts, and one for each batch of Dask's writers.
- The simulator has no futures, and the model checker no leave, so cancelling single calls is tested only on real processes. The rules for files have a seeded model of their own, and are not in the main simulator.
