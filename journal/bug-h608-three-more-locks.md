# H608: three kinds of lock still stall tasks

**Found by** an independent tester.

**How it showed.** A ledger that is its own lock, a lock file that is removed while held, and `mkdir` in a listed folder stalled or failed, with no fault.

**Cause.** A file was not its own guard, a waiter held the lock's name, and a list had no guards.

**Fix.** The first counts, removing an empty file that the run has locked takes no turn, and a list has the locks that are names.

**Cost.** None.

**Test.** `test_tasks_that_write_a_new_file_under_one_lock_do_not_wait` and `test_a_lock_may_be_removed_while_another_task_awaits_it` in `tests/faults/test_repeating.py`.
