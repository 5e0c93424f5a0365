# J71: a damaged list of users stopped a start, though the mirror had a good one

**Found by:** An independent tester.

**How it showed.** With the list empty, cut short or garbled, a scheduler that had a mirror refused to start. Had the list been deleted, it would have caught up.

**Cause.** Only a missing list counted as lost.

**Fix.** At a start, if the mirror has a list, the damaged one is kept as `users.damaged`, and counts as lost (`state/roster.py`). A running scheduler still keeps what it knows and leaves the file alone, since somebody may be writing it.

**Test.** `test_a_damaged_list_of_users_catches_up`, in `tests/faults/test_state_mirror.py`.

**Cost.** As with a lost list, the mirror lacks changes that were made while no scheduler ran, a revocation too. The scheduler's message says to check them.
