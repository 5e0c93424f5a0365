# N51: a user who had freed everything still failed for their cap

**Found by:** An independent tester.

**How it showed.** A user was over their memory cap for 13 s, and dropped all their data. Their next small call failed for the cap, however much later it came.

**Cause.** The time spent over the cap was updated only for users who had a graph, and was trusted between ticks.

**Fix.** It is updated for every user, and a result fails for the cap only if its user holds too much at that moment.

**Test.** `tests/bugs/core/cap_outlives_the_data.py`.

**Cost.** None that we know of.
