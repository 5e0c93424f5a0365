# C2: one graph ended the scheduler at every restart

**Found by:** An independent tester.

**How it showed.** One merge read 6,000 exchanges, so its `Assign` was 72 MB. The step was logged before the send failed.

**Cause.** As [C1](bug-c1-wide-tasks-crash-the-scheduler.md), but no smaller block would help.

**Fix.** Long messages go in parts. And so that building one cannot stall everybody, a graph fails before it starts if a task would name over 4,194,304 values, counting each exchange's splits.

**Test.** In `tests/sim/test_keeping.py`: `test_a_task_too_wide_to_assign_fails_its_graph`. The script is in `tests/bugs/`.

**Cost.** Such a task is refused, with an error that names it.
