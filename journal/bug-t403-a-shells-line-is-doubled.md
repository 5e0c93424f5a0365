# T403: a line that a shell appends is doubled

**Found by** an independent tester.

**How it showed.** `cmd >> index.txt` was there twice after a death.

**Cause.** Appends are counted only on the opening thread's descriptor, so this one passed for an update in place, which was repeated.

**Fix.** [The rule for running again](when-a-writer-runs-again.md) refuses it. Following the open file through `dup2` and `fork` would undo it, and was not built.

**Cost.** Such a task now fails after a death, unless it has `retries`.

**Test.** `test_an_update_is_not_made_twice` in `tests/faults/test_repeating.py`.
