# T139: another user's task read a half-written file

**Found by** an independent tester, as a lead. The guarantees had listed it as not covered.

**How it showed.** One user's cancelled task left a file half rewritten, and another's read it with no error. And a new file was set aside with the rows that another user had added.

**Cause.** The scheduler looked only at the asking user's [records](begun-files.md).

**Fix.** A run meets, shares, replaces and clears any user's records. It still waits before starting only for its own user's, or one user's hung mount would stall everybody.
A bucket's record was at first named only once to each user, which is [T149](bug-t149-retries-read-a-half-array-on-s3.md).

**Test.** `test_another_users_task_does_not_read_a_half_file` and the next, in `tests/faults/test_left_files.py`.

**Cost.** While any user has a half file, everybody's executors watch their reads, and ask the scheduler once each time that they turn to another graph. They learn those paths. That was not timed.
