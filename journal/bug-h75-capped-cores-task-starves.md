# H75: a capped user's task with `cores=` starves

**Found by:** An independent tester.

**How it showed.** A user with a cap of four slots ran 2,000 small tasks. Their task of three cores was still waiting after 65 s, at a higher priority.

**Cause.** By reading: `policy/cores.py` wants three slots free under the cap at once, and `policy/reserving.py` keeps none back for a user at their cap.

**Fix.** After 10 s, a capped user's graph of their highest priority *collects* the slots that come free: their other tasks are not assigned until it has had its task. Letting it start over the cap was not built, since a cap is a promise too.

**Cost.** Slots under that cap idle until enough of the user's running tasks have ended.

**Test.** `tests/bugs/core/capped_users_task_with_cores_starves.py`.
