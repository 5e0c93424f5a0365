# V33: a restart lets two calls repeat random numbers

**Found by:** An independent tester.

**How it showed.** Two `submit` calls shared a generator, and the scheduler was restarted between their draws. Both returned the same number, in five runs of five.

**Cause.** The check that V22 added is not in the state. Workers remind a new scheduler of their draws, but it drops those of graphs that have ended (`storage/graphs.py`). A question can also overtake a reminder, and a drained worker takes its own with it.

**Fix.** Open, and no fix has been tried. Draws should be logged with the state, for as long as their client lives.

**Test.** `tests/bugs/operating/restart_lets_tasks_repeat_random_numbers.py`, expected to fail.

**Cost.** None that we know of.
