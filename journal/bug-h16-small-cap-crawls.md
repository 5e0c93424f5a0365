# H16: a cap below a worker's slots gives one task a round trip

**Found by:** An independent tester.

**How it showed.** A user was capped at one slot, on a worker of two. Of 150,000 trivial tasks, which take one slot about 2 s, under half had ended after 75 s.

**Cause.** `most_runs` in `policy/limits.py` then lets that user have a single run assigned at a time. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/slot_cap_makes_small_tasks_crawl.py`, expected to fail. How long a round trip takes depends on the machine, so it may also pass.
