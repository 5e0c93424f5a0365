# N158: a refused `at_most_once` call cannot be retried

**Found by:** An independent tester.

**How it showed.** With the scheduler paused, an `at_most_once` future failed with `SchedulerUnavailable`, and never started. Once the scheduler was back, `retry()` raised `CannotRetry`: "it is at_most_once and may have begun". An unmarked call is retried. af1c33f2 has it too.

**Promise.** Nothing of a refused submission ever starts, and the mark prevents a retry only if its task had begun.

**Cause.** From reading: `Dispatcher._send` clears `Call.again` for marked calls before `submission.launch`, and nothing restores it when that refuses the batch.

**Fix.** None yet.

**Test.** `tests/bugs/client/refused_at_most_once_call_cannot_be_retried.py`, expected to fail.
