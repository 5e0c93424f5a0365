# T101: a cancelled run's file stayed if the scheduler had restarted

**Found** by an independent tester. The scheduler was away while a file was open. A later cancellation left the file in place, and the next graph skipped it.

**Cause.** The loss was dated by the core's clock, which stands still in an outage, so the run's own writes seemed to be somebody else's. And the record ended though nothing had moved.

**Fix.** A loss is never dated before its worker was last heard. An errand now reports what remains, and that keeps its record.

**Test.** `writers/half_file_stays_after_a_scheduler_restart.py`. Scripts are in `tests/bugs/`.

**Cost.** Nothing.
