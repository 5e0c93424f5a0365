# H3: a graph waited for ever for its only suitable worker, which was full

**Found by:** An independent tester.

**How it showed.** Another worker, without the resource, was idle.

**Cause.** Any active worker counted as room.

**Fix.** `policy/suiting.py` says which workers could run a task. A graph fails for lack of room once all those for one of its ready tasks have been full for ten ticks.

**Test.** Its scripts are listed under `H3` in `tests/bugs/cases.toml`.

**Cost.** None that we know of.
