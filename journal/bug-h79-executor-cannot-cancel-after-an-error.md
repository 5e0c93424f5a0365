# H79: an executor cannot cancel after an error

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** Once any call had failed, an executor's `cancel` and its `map`'s timeout stopped nothing.

**Cause.** T120's first fix withdrew, and so spared, every running call for the rest of the executor's life.

**Fix.** It withdraws only while a task's error is being handled.

**Test.** `tests/bugs/client/executor_cannot_cancel_after_an_error.py`.
