# T407: a truncated file and its only copy are lost

**Found by** an independent tester.

**How it showed.** A task archived an inbox and called `truncate(0)`. Its rerun wrote the empty inbox over the archive.

**Cause.** `ftruncate` is not stopped, so this was an update in place, which was repeated.

**Fix.** [The rule for running again](when-a-writer-runs-again.md) refuses it. `retries` does not excuse an update that left a file shorter.

**Cost.** Such a task fails after a death.

**Test.** `test_its_author_may_allow_that_unless_an_input_has_gone` in `tests/faults/test_repeating.py`.
