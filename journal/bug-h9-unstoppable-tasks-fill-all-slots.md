# H9: two users' `at_most_once` tasks fill every slot

**Found by:** An independent tester.

**How it showed.** A third user's trivial task waited for a long one to end. It is the same if the second user has one long ordinary task, which takes the reserved slot and is within their share.

**Cause.** `policy/limits.py` counts the nine tenths that such tasks may fill for each user separately. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/core/two_users_at_most_once_tasks_fill_all_slots.py`, expected to fail.
