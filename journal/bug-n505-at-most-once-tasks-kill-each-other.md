# N505: at most once tasks kill each other

**Found by:** An independent tester.

**How it showed.** Most of my `at_most_once` calls (24 and 27 of 32) failed with "a fault means it must run again", with no fault, though each needs 400 MB of a 1 GB worker and all succeed unmarked.

**Cause.** `memory._make_way` kills such a run when its neighbours are marked too, and nothing is learnt for the later ones.

**Open.**

**Script.** `tests/bugs/found_in_0_4/core/at_most_once_tasks_kill_each_other_for_memory.py`, run by hand.
