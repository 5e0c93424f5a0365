# K411: after a stall, a rechunk's splits pile up on a few workers

**Found by:** An independent tester.

**How it showed.** The scheduler was frozen four times for 3.3 s early in a rechunk. A few of 16 workers then loaded most of it.

**Cause.** `splits.loosen` doubled each worker's part whenever the graph had taken no root for 3 s, whatever the reason, and nothing lowered it.

**Fix.** Parts grow only while every worker that comes for work has its part full, and they halve again once that is not so. In the test, the fullest of 16 workers had 640 of 1,280 tasks before, and has 84.

**Tried.** Spreading an exchange that is alone on the cluster made a simulated calm run 2% quicker. But `test_a_repair_does_not_wait_for_a_newcomers_imports` then took 127 s for 107, and missed its bound, so it was taken out.

**Test.** `tests/sim/test_large_rechunks.py`.
