# I30: tasks could read a former state

**Found by:** An independent tester gave the lead, and a developer reproduced it.

**How it showed.** The state was copied, and the scheduler started with the new `--state-dir`. One analyst's task then found another's results in the old copy. With `--no-state` the same held, and new workers were not told of the former mirror either.

**Cause.** Workers hid only the state that their scheduler had now.

**Fix.** The last eight state folders are remembered beside the cluster file, like the mirrors. At each start, with a state or without, what they have of one is named to the workers as former storage (`state/home.py`). Not the whole folder, which may be put to other uses.

**Test.** `tests/bugs/operating/former_state_is_open_to_tasks.py`, also with `--no-state`.

**Cost.** Until the old copy is deleted, each executor's start takes one or two more forks. If that folder hangs, a scheduler's start waits 2 s, and the folder is not named, as `docs/security.md` says.
