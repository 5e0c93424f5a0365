# H52: one long task kept its user's other graphs from any slot

**Found by:** An independent tester.

**How it showed.** A task ran for 40 s on an idle cluster, and then another user came. The first user's trivial call had no slot for over 30 s, and the wait grew with the task's age.

**Cause.** Since the fix of H47 a run is billed as it lasts. The front of the queue moved only when work was given out, so a later user was owed all the time that nobody had wanted.

**Fix.** While no other user waits for a slot, the front keeps up with a user's bill (`policy/fairness.py`). An independent tester showed that a task which waited for a GPU counted as waiting. Another showed the same of a GPU that is in use. Now such a task counts only against users who may be in its way, and a user at their cap does not count.

**Test.** `tests/bugs/core/long_task_starves_its_users_other_graphs.py`, `gpu_waiter_keeps_the_front_still.py`, `busy_gpus_waiter_keeps_the_front_still.py` and `gpu_workers_other_slot_keeps_the_front_still.py`.

**Cost.** None that we know of.
