# H6: a user whose task needs a free GPU is never given a slot

**Found by:** An independent tester.

**How it showed.** One user's long tasks filled the cluster. Another's trivial task, which asked for a GPU that nobody was using, was not given the slot that is promised after 10 s.

**Cause.** Preemption assumes that a free slot cannot help a graph whose ready tasks all have needs (`policy/resources.py`, `policy/interrupting.py`). This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/core/user_with_a_gpu_task_is_never_given_a_slot.py`, expected to fail.
