# J85: a persisted `arange` was taken for random

**Found by:** An independent tester.

**How it showed.** After `a, b = persist(a, a + 1)`, a third array was persisted from `b` and the first two were dropped. One death then lost it for good.

**Cause.** A released output stays sealed, but could be an inner value when it was made again. An inner value with one reader was given a constant for its fingerprint, which passed for a change.

**Fix.** One function, `mark_of` in `executor/passing.py`, gives the fingerprint of stored and inner values alike. Only the recipe says whether a value may go uncompared, and an output's never does. See [the design](steady-fingerprints.md).

**Test.** `tests/bugs/core/persisted_pair_is_taken_for_random.py` and `tests/worker/test_steady_fingerprints.py`.

**Cost.** In graphs of `delayed` calls, inner values with one reader are now hashed.
