# T125: a file that was begun as its run unwound had no record

**Found** by an independent tester. A cancelled task's thread pool began a file, was killed, and the next graph skipped it. It was never released.

**Cause.** The scheduler refused the news of a cancelled run, which no longer waited to be refused.

**Fix.** News that awaits no leave is always recorded.

**Test.** `tests/bugs/writers/file_begun_while_unwinding_has_no_record.py`.
