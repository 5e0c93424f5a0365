# Admitting graphs by the room that they need

Twenty two-pass jobs of 0.7 GB, on eight workers with 1 GB of memory and 400 MB of disk each, all loaded half their
data and jammed. Nine or ten were failed, with no fault.

- **Evict when full.** It needs no forecast, but repeats the loads, which may be a user's own code on a healthy worker.
  It is kept only as the last resort, for harmless graphs.
- **`Submit.peak` times the largest value.** One large value among a million small ones would make a job wait for nothing.
- **Forecast from a sample (chosen).** 2,048 tasks, each live from its place in the order to its last reader, at its
  group's measured size. It is made only when a crude bound says that room could run out.

Workers now report their free disk. Graphs may plan on 0.4 of memory and 0.7 of disk.

| `overcommit.py`, one run on a busy machine | Answered | Seconds |
|---|---|---|
| Five at once, cold | 5 | 21 |
| Twenty at once | 20 | 28 |

`tests/sim/test_room.py` holds the ratio of 1.3 for two passes and for exchanges. A forecast knows only the groups that
have run, so a late step that enlarges its data is seen late.

## Graphs at their peak had left the line

An independent tester gave twelve jobs of 576 MB to a cluster with room for 2.0 GB. Five were admitted, the workers filled, and in 140 s after the last kill eleven had not ended.
By its log, three rechunks had all their splits, so needed no more room, and so were no longer in line. The next was then first, and the first never waited. When it reached its own peak, the one after it was first.

Now the first waits too, if it does not fit and a quarter of the room is held by graphs that have stopped growing and are advancing. Without that share, one long job that holds little would keep out any whose forecast is too large.
And of the graphs that could make way, those that hold under half of the mean go later: the one that did so there freed 64 MB.

| Twelve jobs with slow second halves, in the simulator, with room for 2,720 MB | Before | After |
|---|---|---|
| Exchanges with side effects: answered | 9 | 12 |
| ... seconds, where the work takes 246 | 359 | 268 |
| ... most held, MB | 4,672 | 2,688 |
| Eleven mixed loads, six with two deaths: most held, MB | 2,704 to 4,352 | 2,448 to 2,672 |
| ... seconds in all | 1,372 | 1,306 |
| ... the best change, and the worst, in seconds | 225; 131 | 168; 142 |

A graph still makes way only after ten ticks in which no worker is active. So a cluster that fills for another reason, such as a wrong forecast, can crawl while one worker keeps becoming active.
To make way sooner would discard values while work goes on, which the simulator's judge forbids. With two of four workers killed for good, all jobs of twelve more loads were answered, within twice the time of their work on four.

## A worker with a full disk throttled itself

With that mended, the tester's run ended 20 s after the last kill, but three jobs failed for lack of room, one at 336 of its 338 tasks.
A worker with 417 of 667 MiB in use and a full disk staged 38 merges of 7 MiB at once. That took it over the line at which nothing starts, so a second later it handed them all back, and was given them again.
This was the flicker above, and ten such rounds fail a graph ([H2](bug-h2-full-worker-flaps.md)). In the simulator it failed a lone exchange that fits.

Now a worker stages a further run only while its inputs fit under 0.7 of memory, with what the disk can still take. A run always goes if under half as much is staged, so one that cannot fit still fails as before.
In the tester's run all 19 large jobs were then answered, within 22 s of the last kill, and no task was handed back by a full worker twice. Each of these is one run.
To forgive hand-backs while other graphs advance was not built: by the log it would only have put the failures off.

The new timing made seed 13 of the soak find an older bug. A result that was made again inherited the refusals of its lost value's copies, and so was announced with one copy though a worker could take another. Those are now forgotten when its task finishes.

## A new worker switched admission off

The real test of ten jobs failed once. One worker's first answer to a ping came before it had measured its disk, and while any disk was unknown the room was taken to be endless. So for a second all ten jobs loaded together.
The same second followed every join, as when a dead worker was replaced. An unknown disk now counts as full, unless no worker knows its own and none is new.
