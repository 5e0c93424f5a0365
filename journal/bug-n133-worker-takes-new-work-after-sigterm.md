# N133: a worker takes new work after SIGTERM

**Found by:** An independent tester.

**How it showed.** A worker had returned from a pause with a dataset that a colleague had failed to read. After SIGTERM it stayed active. An `at_most_once` call that was submitted 2 s later started there, and failed as the grace ended. On d82a7ff1 it waits for the other worker.

**Cause.** Since J122, `_Worker._leave_within` puts off the drain for half the grace while it has any remains, and the scheduler hears nothing of the signal. Since V103, remains can stay wanted for as long as their owner does not read them.

**Fix.** [J131's](bug-j131-drain-command-drops-what-a-worker-brings-back.md). An incarnation that joins after the signal drains from its first step.

**Test.** `tests/bugs/operating/worker_takes_new_work_after_sigterm.py`.
