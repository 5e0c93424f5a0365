# T151: a clean-up deletes a later write after a restart

**Found by** an independent tester. It was never released.

**How it showed.** A script cancels a future while the scheduler restarts, and writes that call's file itself. The call unwinds once the scheduler is back, and its clean-up deletes the file.

**Cause.** `finishing.unwound` returns at once if the client is not connected, and `cancel` returns True.

**Still open.** No fix has been tried.

**Test.** `tests/bugs/writers/cancel_while_the_scheduler_restarts.py`.
