# T405: an update in place is made twice

**Found by** an independent tester.

**How it showed.** A memmap's `+= 1` gave 2.

**Cause.** A run that could not be undone was repeated, as the manual admitted.

**Fix.** [The rule for running again](when-a-writer-runs-again.md) refuses it.

**Cost.** Such a task now fails after a death, unless it has `retries`. That takes in SQLite, and readers of a database in WAL mode.

**Test.** `test_an_update_is_not_made_twice` in `tests/faults/test_repeating.py`.
