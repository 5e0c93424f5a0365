# T151: a clean-up deletes a later write after a restart

**Found by** an independent tester. It was never released.

**How it showed.** A script cancels a future while the scheduler restarts, and writes that call's file itself. The call unwinds once the scheduler is back, and its clean-up deletes the file.

**Cause.** `finishing.unwound` returns at once if the client is not connected, and `cancel` returns True.

**Still open.** Waiting for the scheduler, or raising, was weighed and not built, for want of time: a script that cancels in an outage would then hang or fail. A cancellation that nobody could wait for might kill its run in place of unwinding it, which needs a word in `Forget` and `Close`.

**Test.** `tests/bugs/writers/cancel_while_the_scheduler_restarts.py`.
