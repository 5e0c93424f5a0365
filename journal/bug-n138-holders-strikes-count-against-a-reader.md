# N138: a holder's strikes count against it as a reader

**Found by:** The long soak, at seed 9951. It has not been shown on real processes.

**How it showed.** While transfers were being corrupted, an exchange failed, saying that a worker could not take in a merge's inputs.

**Cause.** One table counted both the times that a worker failed to serve a task and the times that it failed to take that task's inputs in. One of the latter, for a split that had just been released, passed the limit.

**Fix.** They are counted apart.

**Test.** `tests/sim/test_old_seeds.py`.
