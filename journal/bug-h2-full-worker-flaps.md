# H2: a task was handed back for ever by full workers

**Found by:** An independent tester.

**How it showed.** A worker became full while it fetched for a task, handed it back, and was active again.

**Cause.** Work was ended only after ten ticks with no active worker.

**Fix.** Each hand-back by a full worker is counted against the task, and ten fail its graph for lack of room.

**Test.** Its scripts are listed under `H2` in `tests/bugs/cases.toml`.

**Cost.** None that we know of.
