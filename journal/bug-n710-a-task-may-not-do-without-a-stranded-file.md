# N710: a task may not do without a file on another machine

**Found by** reasoning about the fix of [T311](bug-t311-files-left-on-a-node.md), whose price it is.

**How it showed.** A task that removes a file if it exists raises `StrandedFile` on a machine that never had it.

**Cause.** Its test is the same call as that of a task which sums whichever parts exist.

**Fix.** None.

**Test.** `test_but_a_task_might_clear_away_whatever_is_there` in `tests/faults/test_stranded_files.py` is expected to fail.
