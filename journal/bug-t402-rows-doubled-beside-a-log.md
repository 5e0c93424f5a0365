# T402: rows are doubled in a new folder that has a log

**Found by** an independent tester.

**How it showed.** A summary had 80 rows for 40 after a death.

**Cause.** A folder's list might lack its end, so any name that it lacked stopped the undoing, a `logging` file too. A second append then counted as payment.

**Fix.** A list is whole unless its machine has restarted: on shared storage each entry is synced. If it may not be, the task is refused.

**Cost.** One `fdatasync` for each listed file on shared storage, which was not measured.

**Test.** `test_a_new_folder_is_undone_though_it_has_a_log_and_others_files` in `tests/faults/test_repeating.py`.
