# J71: a damaged list of users stopped a start, though the mirror had a good one

**Found by:** An independent tester.

**How it showed.** With the list empty, cut short or garbled, a scheduler that had a mirror refused to start. Had the list been deleted, it would have caught up.

**Cause.** Only a missing list counted as lost.

**Fix.** At a start, if the mirror has a list, the damaged one is kept as `users.damaged`, and counts as lost (`state/roster.py`). A running scheduler still keeps what it knows and leaves the file alone, since somebody may be writing it.

**After testing the fix.** An independent tester showed that a mirror which had been away for a revocation let that analyst in again, and that a cluster with no analysts was still refused. The list is now made again from its [spare](bug-j41-lost-list-of-users.md) too, which has every change.

**Test.** `test_a_damaged_list_of_users_catches_up`, in `tests/faults/test_state_mirror.py`, and the scripts under `J71` in `tests/bugs/cases.toml`.

**Cost.** If the spare is lost too, the mirror lacks changes that were made while it was away or no scheduler ran, a revocation too. The scheduler's message says to check them.
