# J406: a bucket that hangs makes a drain lose data

**Found by:** An independent tester.

**How it showed.** With the bucket frozen, a drain lost persisted data that a cluster with no bucket keeps. `status` showed nothing of a bucket that only workers could not reach.

**Cause.** Storage or the state's disk was chosen by the setting alone, on both the scheduler and the worker.

**Fix.** Each order names its place, and so does each order to restore. See [where a drain puts each value](where-a-drain-puts-each-value.md). Each worker tries its storage as it joins and every two minutes, and `status` names one that fails.

**Test.** `test_nothing_that_fits_somewhere_is_lost` has failing and hung storage. The tester's script is run by hand.
