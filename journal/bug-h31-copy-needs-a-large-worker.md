# H31: a large result waited for ever for its copy

**Found by:** An independent tester.

**How it showed.** With two large workers among seven small ones, a detached job with a result of 250 MB was never done.

**Cause.** The job waited because some worker could take a copy, but only six fixed ones were ever asked.

**Fix.** If none of those is large enough, any that is takes it.

**Test.** `tests/sim/test_insurance.py`, and `tests/bugs/core/large_result_waits_for_a_copy_for_ever.py`.

**Cost.** None that we know of.
