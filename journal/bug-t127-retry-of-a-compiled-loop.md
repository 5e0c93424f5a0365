# T127: a retry returns after one item of a compiled loop

**Found by** an independent tester. The error of `sum(map(total, arrays))` was retried, and gave 22.0 for 66.0. With writers, the later ones never ran.

**Cause.** Compiled code has no frame, so [judging the frames](bug-t93-retried-icechunk-write.md) missed it. And any script's top level counted as the catcher, even under `runpy`.

**Fix.** Each frame must be seen to have called the next one directly, by the name at its call (`client/call_sites.py`). A top level counts only if a shell caught the error.

**Cost.** A call through a name that cannot be looked up is refused.

**Test.** `test_only_calls_that_are_known_to_be_complete_are_retried`.
