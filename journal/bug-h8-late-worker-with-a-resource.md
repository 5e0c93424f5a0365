# H8: a late worker is never given tasks that only it can run

**Found by:** An independent tester.

**How it showed.** The GPU worker's link took 0.6 s each way. A trivial GPU task was still waiting after 80 s, with every slot idle. At 0.3 s it ran.

**Cause.** `policy/lateness.py` passes a late worker over unless tasks would wait longer for the others, and that test ignores resources. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/late_worker_with_a_resource_is_never_used.py`, expected to fail.
