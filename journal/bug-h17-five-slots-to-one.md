# H17: with tasks of minutes, equal users stay at five slots to one

**Found by:** An independent tester.

**How it showed.** On six machines of one slot, a second user was given one after 10 s, and no more until the first one's tasks of two minutes ended.

**Cause.** `policy/interrupting.py` frees slots only for a user who has none. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/core/two_equal_users_get_five_slots_and_one.py`, expected to fail.
