# V41: joblib misses a call that seeds a generator with its first seed

**Found by:** An independent tester.

**How it showed.** Calls that in turn drew and called `seed(0)` got three different numbers, and serially one.

**Cause.** In the fix of [N39](bug-n39-unused-draws-are-refused.md), a batch reported a state only if it differed from the one that it began with.

**Fix.** One that was seeded is always reported.

**Test.** `tests/bugs/client/joblib_misses_a_call_that_seeds_again.py`.

**Cost.** None that we know of.
