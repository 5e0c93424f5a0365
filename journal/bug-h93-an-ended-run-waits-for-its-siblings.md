# H93: a cancelled run that has ended waits for its siblings

**Found by:** The soak, at seed -2500.

**How it showed.** After restarts, two runs were left to finish. One ended, but its task was not repeated until the other had too, beside an idle slot.

**Cause.** A worker named the runs that went on only once, in its first answer.

**Fix.** It answers again whenever there are fewer.

**Test.** `tests/sim/test_old_seeds.py`.
