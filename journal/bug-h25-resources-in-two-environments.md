# H25: a graph waits for ever for resources in two environments

**Found by:** An independent tester.

**How it showed.** Its steps needed resources that only workers with different libraries had. Not even the first ran.

**Cause.** `policy/environments.py` chooses by all of a graph's needs, and so picks the same environment again.

**Fix.** Not yet fixed. Choosing by the needs that are waiting would let it run, but in two sets of libraries, which is K10. It should probably fail, and say why.

**Test.** The script is in `tests/bugs/core/`. It is expected to fail.

**Cost.** None yet.
