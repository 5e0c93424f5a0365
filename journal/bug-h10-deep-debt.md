# H10: a user in debt waited over 75 s for one trivial task

**Found by:** An independent tester.

**How it showed.** Their last task had gone out of turn, and taken 20 s.

**Cause.** That overdrew the cluster's budget for relief, which refills slowly.

**Fix.** The overdraft is limited to what 25 s refill, which is within the 30 s that shares are promised over. We tried 10 s, the wait of a user with no debt, and `test_tasks_that_are_all_long_do_not_keep_earning_a_turn` rightly failed.

**Test.** Its scripts are listed under `H10` in `tests/bugs/cases.toml`.

**Cost.** A user who hides the length of their tasks can keep about one slot.
