# N97: a retry drops `fire_and_forget`

**Found by** an independent tester. Closing the client cancelled a retried future and job, whose files were never written.

**Cause.** The mark was forgotten at the first failure.

**Fix.** It is remembered without keeping the work alive, and a retry sets it again.

**Cost.** None.

**Test.** `tests/bugs/writers/retry_drops_fire_and_forget.py`.
