# N32: a notice spoils a run whose subprocess had already ended

**Found by:** An independent tester.

**How it showed.** A task ran `true` and went on. A later SIGTERM to the whole job made it run again, or fail if it was `at_most_once`, though it finished within the grace.

**Cause.** The fix of N15 knows that a run had a subprocess, but not when that ended.

**Fix.** Open. Undoing N15 would be worse, since that returned half a subprocess's output as the answer. The fix left to try is to note when each child is reaped.

**Test.** `tests/bugs/operating/notice_fails_a_task_whose_subprocess_had_ended.py`, expected to fail.

**Cost.** None that we know of.
