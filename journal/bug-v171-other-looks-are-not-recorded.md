# V171: only some jobs can count on a file that they have skipped

**Found by** an independent tester.

**How it showed.** As [V170](bug-v170-skipped-files-are-taken-away.md), after its fix: the next step summed 1 for 4, and nothing was raised. The task that skipped had used `os.listdir`, or was of the same job, of an earlier one, or of another user's.

**Cause,** by reading. A look is on record only if it is at the file itself, by a later job of the same user.

**In 2cd11efb.** Right in all four cases.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
