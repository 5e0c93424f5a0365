# N442: a failed job's report lacks its error

**Found by:** An independent tester.

**How it showed.** The page and the report had no exception, message or traceback, and prints could push out the row that names the task.

**Cause.** `JobReport` has no field for the error.

**Open.**

**Test.** `tests/dashboard/test_wrong_reports.py`.
