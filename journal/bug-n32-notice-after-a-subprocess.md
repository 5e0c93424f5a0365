# N32: a notice spoils a run whose subprocess had already ended

**Found by:** An independent tester.

**How it showed.** A task ran `true` and went on. A later SIGTERM to the whole job made it run again, or fail if it was `at_most_once`, though it finished within the grace.

**Cause.** The fix of N15 knew that a run had a subprocess, but not when that began or ended.

**Fix.** The worker watches its executors from outside (`runtime/worker/subprocesses.py`). If one had no subprocess from 0.25 s before the notice until 0.25 s after, and no task has left an orphan, the worker says so in its journal, and the run counts. Without that word the run is spoilt, as before.

The executor cannot note the times itself. Python runs a handler only when C code returns, and a handler for SIGCHLD would interrupt tasks' system calls.

An independent tester then found that half an answer counted if the worker got its own signal over 0.25 s after its children. So an executor believes that word only if its own signal came no earlier than the time that the worker looked at (`late_notice_makes_half_an_answer_count.py`).

**Test.** `tests/worker/test_subprocesses.py` and `tests/bugs/operating/notice_fails_a_task_whose_subprocess_had_ended.py`.

**Cost.** The worker reads one more file for each slot, five times a second, and lists the machine's processes after a subprocess has ended, for at most 5% of its time. A subprocess that ended within about half a second of the notice still spoils its run, and so does one that is alive but idle. A script that signals its own process group, as `trap 'kill 0' EXIT` does, still makes its task raise.
