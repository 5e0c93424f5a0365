# V22: one generator in joblib's calls, or a loop of `submit`s, repeats its numbers

**Found by:** An independent tester.

**How it showed.** Forty calls that were given one generator drew 4 different numbers through joblib, and 1 through `submit` or an executor.

**Cause.** Calls were compared only within one submission.

**Fix.** A generator in a call that is submitted singly is watched, as in [K8](bug-k8-shared-generators.md), among all such calls of its client. The second to draw from one state raises. A loop of `compute`s, and a shared `BitGenerator` or `SeedSequence`, which the tester also named, are under K8.

**Test.** `test_nor_do_two_calls_that_are_submitted_singly` and `tests/bugs/client/joblib_and_submit_repeat_random_numbers.py`.

**Cost.** Such a call's first draw waits for the scheduler. It refused some right code: see [N39](bug-n39-unused-draws-are-refused.md), since which joblib's calls take turns.
