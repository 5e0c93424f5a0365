# H47: beside long tasks, an equal user with short ones got under one slot of eight

**Found by:** An independent tester.

**How it showed.** One user's tasks took ten minutes, and the other's 0.3 s. The second had 0.6 slots for as long as that lasted, and 1.6 with tasks of 3 s.

**Cause.** The fix of H17 helped only a user who was seen to be running something, and a brief run has ended before the scheduler looks. And a run was billed only when it ended, so the slots that were freed went back to the first user.

**Fix.** A user whose runs keep finishing counts as using the slots that those are queued for. At each tick, runs are billed for what they have used beyond their estimates (`policy/fairness.py`).

**Test.** `tests/bugs/core/short_tasks_get_one_slot.py`, also with `--longer`.

**Cost.** None that we know of.
