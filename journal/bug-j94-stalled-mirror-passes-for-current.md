# J94: a mirror that had missed steps passed for current

**Found by:** An independent tester.

**How it showed.** Checkpoint storage hung, work went on, and then the private folder was lost. The next start resumed the old mirror: an `at_most_once` task ran again, and a replaced dataset came back.

**Cause.** A mirror that hangs cannot be marked as old, and the only other mark went with the state.

**Fix.** While a mirror has failed, each mark is also left beside the cluster file, as `NAME.mark` (`state/marks.py`). The old mirror is then set aside, and its jobs fail loudly. Putting the mark in the cluster file itself was weighed, but a frozen scheduler could then overwrite its successor's address. If the cluster file's whole folder goes too, only a worker or a client can tell.

**Test.** `tests/bugs/operating/stalled_mirror_passes_for_current.py`.

**Cost.** While a mirror has failed, one more small synced file for each step that is waited for.
