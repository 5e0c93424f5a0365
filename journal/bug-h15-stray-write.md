# H15: a stray write hung a job past its timeout

**Found by:** An independent tester.

**How it showed.** A task wrote a line to its executor's socket. The job neither ended nor timed out.

**Cause.** The worker took the first eight bytes for a length, and so never heard the batch end. No timeout covers the time after a run.

**Fix.** Each message begins with a mark, so a stray byte is noticed at once, and is the task's crash. An executor that has a batch, runs nothing and says nothing for 10 s is ended, and its finished results are kept.

**Test.** `test_nonsense_is_a_crash_of_its_task` and `test_an_executor_that_never_says_that_its_batch_has_ended_is_ended`.

**Cost.** None to speak of.
