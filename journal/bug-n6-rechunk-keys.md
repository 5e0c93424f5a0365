# N6: two rechunks share their keys

**Found by:** An independent tester.

**How it showed.** Optimised apart and computed together, they failed with "not an encoded value".

**Cause.** An exchange was named after the last step of Dask's plan, but read the plan's first array.

**Fix.** Its splits and barriers are named after both. The outputs keep Dask's name.

**Test.** `test_rechunks_that_reach_one_name_by_different_steps_do_not_mix`.
