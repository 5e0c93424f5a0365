# I403: a name that was added again had the revoked analyst's records

**Found by:** An independent tester.

**How it showed.** The newcomer listed, recovered and discarded the other's set-aside files, and saw their jobs.

**Cause.** Both went by the name alone. That is needed for jobs which an administrator runs on an analyst's share.

**Fix.** What is set aside notes its graph's owner, as reports did already. A record is hidden from an analyst if its owner had the same name and other credentials. Files that an earlier release set aside have no owner, and still go by the name. So do the totals of daily usage.

**Test.** The script, and `test_a_name_that_is_added_again_has_no_history` in `tests/faults/test_backups.py`.

**Cost.** An analyst's history reads each job's report too.
