# J123: one reader destroys a returning future

**Found by:** An independent tester.

**How it showed.** The holders of two random futures were paused for over a lease. One call that read both failed, for the quicker. After the holders returned, the slower future stayed an error for good, though they still offered its value.

**Cause.** The reader starts a second run of both, and is gone by the time the slower one differs. So its `Missing.is_heard` is never set, and `reinstating._undrop` refuses it. The client raises a failed future's error by itself, so no later reader tells the scheduler that the user has heard.

**Fix.** A reader's failure counts for all that it was having made again. And a client tells the scheduler when it gives its user a lost future's error.

**Test.** `tests/bugs/core/one_reader_destroys_a_returning_future.py`.
