# H74: a task with `cores=` waits for another user's

**Found by:** An independent tester.

**How it showed.** Beside a long task of three cores on a worker of four slots, a trivial task of two was still waiting after 75 s.

**Cause.** By reading: `policy/blocks.py` treats slots as a hard resource, and no extra slot is lent for one.

**Fix.** A graph that has waited 10 s with no such task running may count on a worker's last free slot, and a user with no slot is lent an extra one, as behind plain tasks. The worker no longer treats slots as a hard resource.

**Cost.** A worker can then run more threads than it has slots.

**Test.** `tests/bugs/core/task_with_cores_waits_for_anothers.py`.
