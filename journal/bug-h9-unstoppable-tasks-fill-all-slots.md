# H9: two users' `at_most_once` tasks filled every slot

**Found by:** An independent tester.

**How it showed.** A third user waited until one ended. So did they if an ordinary long task had taken the one slot that was kept.

**Cause.** The limit was counted for each user, and only users over their share were preempted.

**Fix.** It is counted over all users. One who has no such run may have one beyond it, but never in the last slot. If all who are over their shares run only such tasks, another's long run is ended instead, once.

**Test.** Its scripts are listed under `H9` in `tests/bugs/cases.toml`.

**Cost.** On a small cluster, a user's first write may wait for one of another's long writes to end.

**Found by the simulator, after the fix.** A run was preempted at every tick for a user whose next task could not have the slot (seed -603). Nothing is preempted for such a graph now. See H26 too.
