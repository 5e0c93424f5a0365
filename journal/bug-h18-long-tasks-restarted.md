# H18: tasks of over 36 minutes were restarted as stragglers

**Found by:** An independent tester.

**How it showed.** With no fault, they were killed near their end and run again.

**Cause.** A kind's longest time was clipped to nine minutes, like its estimate.

**Fix.** Only the estimate is clipped.

**Test.** A test in virtual time, in `tests/bugs/`. The script takes 40 minutes, and was not run again.

**Cost.** None that we know of.
