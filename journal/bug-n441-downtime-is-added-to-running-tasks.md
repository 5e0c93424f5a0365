# N441: downtime is added to running tasks

**Found by:** An independent tester.

**How it showed.** After a stop of 60 s, a job that was 19% done showed 43%. A job that spans a restart also gets a false start and duration, which no test shows.

**Cause.** By reading, `since_ping` in `jobs/survey.py` compares the time with the core's tick, and that difference includes the downtime.

**Open.**

**Test.** `tests/dashboard/test_wrong_reports.py`.
