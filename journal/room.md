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
