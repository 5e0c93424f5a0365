# H74: a task with `cores=` waits for another user's

**Found by:** An independent tester.

**How it showed.** Beside a long task of three cores on a worker of four slots, a trivial task of two was still waiting after 75 s.

**Cause.** By reading: `policy/blocks.py` treats slots as a hard resource, and no extra slot is lent for one.

**Open.** Nothing has been tried yet.

**Test.** `tests/bugs/core/task_with_cores_waits_for_anothers.py`, expected to fail.
