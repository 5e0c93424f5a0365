# H25: a graph waited for ever for resources in two environments

**Found by:** An independent tester.

**How it showed.** Its steps needed resources that only workers with different libraries had. Not even the first ran.

**Cause.** `policy/environments.py` chose by all of a graph's needs, and so picked the same environment again.

**Fix.** Running it in two sets of libraries would be K10. So after 10 s it fails, and names the task and the reason. The calls of a `map` have nothing to do with each other, and move to wherever the waiting ones can run.

**Test.** `tests/bugs/core/resources_in_two_environments_wait_for_ever.py`.

**Cost.** It fails even if a suitable worker would have come later. The protocol has one more ending.
