# N100: the retry of several regions is refused

**Found by** an independent tester. Six failed jobs wrote regions of one array. Retried together, the second waited for the first, and was then refused because its target had been written.

**Cause.** With T105's fix, a retry waited for writes of its own targets too.

**Fix.** It does so only if the job also reads them.

**Cost.** None.

**Test.** `test_regions_of_one_array_are_retried_together`.
