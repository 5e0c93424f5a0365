# H10: a user who is deep in debt waits for one trivial task

**Found by:** An independent tester.

**How it showed.** Nine users shared two slots. After tasks of 10 s and 20 s, one user's `abs(-1)` was still waiting after 75 s.

**Cause.** Debtors are served from one budget, which refills at a tenth of the cluster's speed, and one long task spends it for minutes. [Fair shares when an estimate was wrong](debts.md) has the options that were tried.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/one_deep_debt_keeps_a_user_waiting.py`, expected to fail.
