# T128: a retried append skips the rest of its caller

**Found by** an independent tester. A function made two appends, and failed in the first. The retry returned without the second.

**Cause.** An append was made again before its callers were judged.

**Fix.** They are judged first.

**Cost.** None.

**Test.** `test_an_append_is_not_retried_for_a_caller_that_had_more_to_do`.
