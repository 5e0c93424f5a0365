# T136: an executor's shutdown stops running calls

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** After `wait(FIRST_EXCEPTION)`, `shutdown(cancel_futures=True)` stopped the other calls in mid-write.

**Cause.** No error is being handled there, so H79's rule took it for the user's own cancellation.

**Fix.** A shutdown after any call's failure withdraws calls, which spares those that have started.

**Test.** `tests/bugs/client/executors_shutdown_cuts_calls_short.py`.
