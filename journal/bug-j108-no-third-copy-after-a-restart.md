# J108: after a restart, a silent holder's copy is not replaced

**Found by:** An independent tester, reading the code.

**How it showed.** A machine with the scheduler and a worker lost power, and the scheduler was started again. Nine seconds after the other two workers had returned, one was killed, and a dataset of 3 MB was lost.

**Cause.** `replication.top_up` leaves out J92's third copies while any worker has yet to return, which for a dead machine is a whole lease.

**Fix.** Third copies are also ordered while some workers have yet to return.

**Test.** `tests/bugs/core/restart_leaves_a_silent_holder_unreplaced.py`, expected to fail.
