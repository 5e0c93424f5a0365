# N443: cancelled runs count as no time

**Found by:** An independent tester.

**How it showed.** Tasks that were cancelled after 20 s showed as "0 ms, limited by overhead", and `tidegraph usage` did not grow. So did tasks that raised.

**Cause.** Not traced. An ended job's slot time has only the runs that returned.

**Open.**

**Test.** `tests/dashboard/test_wrong_reports.py`.
