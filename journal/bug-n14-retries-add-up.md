# N14: retries added up over recomputations

**Found by:** An independent tester.

**How it showed.** A call with `retries=1` failed once and succeeded. After a death it failed once more, and got no retry.

**Cause.** Its counts of failures and crashes were never cleared.

**Fix.** They are cleared when it succeeds.

**Test.** The script is in `tests/bugs/core/`.

**Cost.** None that we know of.
