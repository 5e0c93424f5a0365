# N444: the overview loses names and jobs

**Found by:** An independent tester.

**How it showed.** Ended detached jobs are "unnamed". A long job vanishes as it ends, if 100 newer ones have begun. A job that needs a missing GPU is blamed on its critical path. One bad link signs out every tab.

**Cause.** Not traced. The overview's row of an ended job has an empty name, though the history has it.

**Open.**

**Test.** `tests/dashboard/test_wrong_reports.py` shows only the names.
