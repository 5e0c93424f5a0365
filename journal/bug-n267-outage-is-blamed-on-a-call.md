# N267: an outage is blamed on a call that computes persisted data

**Found by** an independent tester, in [the closing check](closing-check-of-0.4.md).

**How it showed.** `client.map` was given a persisted array, which its function computes. The scheduler was killed just then. Once it was back, each call raised a `TaskError` that said it "cannot reach the scheduler".

**Cause.** The client fetches the chunks to send them along. If that fails, it sends the error's text in their place, for the task to raise. Promise 5 wants the submission refused instead.

**In 2cd11efb.** Not run. That release could not compute persisted data in a task.

**Test.** `tests/bugs/test_closing_check.py`.
