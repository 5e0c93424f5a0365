# N42: two persisted models with one seed are taken to share a generator

**Found by:** An independent tester.

**How it showed.** Each had its own generator, and the second to draw raised.

**Cause.** The fix of N34 numbered generators from 0 in each graph, and a result kept that name.

**Fix.** The names are random.

**Test.** `tests/bugs/client/two_persisted_models_with_one_seed_are_refused.py`.

**Cost.** None that we know of.
