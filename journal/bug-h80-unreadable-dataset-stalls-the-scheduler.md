# H80: an unreadable dataset of many chunks stalls the scheduler

**Found by:** An independent tester.

**How it showed.** A dataset of 30,000 chunks was saved by a drain, and its packs were deleted. Nobody read it. Two leases after a worker joined, the scheduler stopped answering, and every submission was refused for as long as we watched (50 s).

**Cause.** `storage._is_only_kept` calls `outputs[g.id].count(task)` for each chunk that was not restored, and every chunk is tried at every tick. So each tick is quadratic in the dataset's chunks.

**Fix.** Standing claims are found by bisection in the dataset's sorted outputs.

**Test.** `tests/bugs/operating/unreadable_dataset_stalls_the_scheduler.py`.
