# H18: tasks of over 36 minutes are killed near their end

**Found by:** An independent tester.

**How it showed.** Of 22 tasks that each took 38 minutes, four started a minute late. With no fault, stragglers were restarted among them once the others had ended.

**Cause.** `policy/profile.py` clips a kind's longest time at 537 s, so that it fits its column. A run of over four times that is a straggler, however long its like took. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/core/long_tasks_are_restarted_as_stragglers.py`, expected to fail. It takes 40 minutes, so it runs only with `LONG_BUGS=1`. `test_a_long_task_that_is_like_its_kind_is_not_restarted`, in `tests/bugs/test_admitted_waits.py`, shows it on the core in virtual time.
