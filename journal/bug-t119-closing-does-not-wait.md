# T119: closing after a future's error cut other calls short

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** `gather` raised, the script ended, and the other calls were interrupted in mid-write.

**Cause.** The scheduler's driver had no case for the new `Pause`, and dropped it.

**Fix.** It passes it to the core.

**Test.** `tests/bugs/client/closing_after_an_error_cuts_other_calls_short.py`, and three ways of closing in `tests/client/test_stopping.py`.
