# N100: the retry of several regions is refused

**Found by** an independent tester. Six failed jobs wrote regions of one array. Retried together, the second waited for the first, and was then refused because its target had been written.

**Cause.** With T105's fix, a retry waited for writes of its own targets too.

**Fix.** It does so only if the job also reads them. And a change anywhere in the array counted. Now a region's mark is of the array's metadata and of its own chunks (`graph/writes/marks.py`). A mark that af1c33f2 left is judged as before.

**Cost.** A region's chunks are listed when its job fails.

**Tests.** `test_regions_of_one_array_are_retried_together`, and `test_a_regions_retry_minds_only_its_own_chunks`.
