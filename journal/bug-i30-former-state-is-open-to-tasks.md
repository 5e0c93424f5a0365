# I30: tasks could read a former state

**Found by:** An independent tester gave the lead, and a developer reproduced it.

**How it showed.** The state was copied, and the scheduler started with the new `--state-dir`. One analyst's task then found another's results in the old copy. With `--no-state` the same held, and new workers were not told of the former mirror either.

**Cause.** Workers hid only the state that their scheduler had now.

**Fix.** The last eight state folders are remembered beside the cluster file, like the mirrors. At each start, with a state or without, what they have of one is named to the workers as former storage (`state/home.py`). Not the whole folder, which may be put to other uses.

**After testing the fix.** An independent tester gave a state up as the refusal says, by deleting the file that had those lists. They are now in `state-former.json`.

**Test.** The scripts under `I30` in `tests/bugs/cases.toml`.

**Cost.** One more small file is written at a start. Until the old copy is deleted, each executor's start takes one or two more forks. If that folder hangs, a scheduler's start waits 2 s, and the folder is not named, as `docs/security.md` says.
