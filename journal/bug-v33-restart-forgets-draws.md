# V33: a restart lets two calls repeat random numbers

**Found by:** An independent tester.

**How it showed.** Two `submit` calls shared a generator, and the scheduler was restarted between their draws. Both returned the same number, in five runs of five.

**Cause.** The check that V22 added is not in the state. Workers remind a new scheduler of their draws, but it drops those of graphs that have ended (`storage/graphs.py`). A question can also overtake a reminder, and a drained worker takes its own with it.

**Fix.** The first draw from each state is noted in the scheduler's ledger, and kept while its client or any of that client's graphs lives. Its answer waits until that is synced, so a power cut forgets none either. While the state's disk is failing, answers do not wait. Workers' reminders cover that time, and now count even if their graph has ended.

**Test.** `tests/bugs/operating/restart_lets_tasks_repeat_random_numbers.py`, also with `--kill`.

**Cost.** A watched generator's first draw waits for a sync of the state. The state's log has one more kind of entry.
