# H402: a removal waits for a task that only made the folder

**Found by** an independent tester.

**How it showed.** It waited two minutes and failed, with no fault.

**Cause.** The scheduler does not know what is in a folder's list, so the list held all below it.

**Fix.** The waiter's recorder reads the list, and asks again.

**Cost.** One more message, and that read, for each such removal.

**Test.** `test_a_task_holds_only_its_own_files_in_a_folder_that_it_has_filled` in `tests/faults/test_repeating.py`.
