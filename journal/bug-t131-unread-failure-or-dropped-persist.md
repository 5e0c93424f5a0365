# T131: an unread failure, or dropped data, cuts tasks short

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** A file that a task was rewriting was cut short in two ways. The client closed after a failure that nobody had read, or an error dropped unfinished data from `persist(wait=False)`.

**Cause.** Only an error that had been read made closing wait. And the scheduler interrupts the runs of a graph whose owner has released it, though nobody cancelled them.

**Fix.** Any failure that the client hears of now makes closing wait. **Dropping is still open**, for want of time. Its runs do get to unwind. A release should spare started runs as a failure does, which needs the client to say which of the two it means.

**Test.** `tests/bugs/client/unread_failure_cuts_other_tasks_short.py`.
