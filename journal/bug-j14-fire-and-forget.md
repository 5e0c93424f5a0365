# J14: `fire_and_forget` drops jobs

**Found by:** An independent tester.

**How it showed.** Given a job or a persisted collection it did nothing, and closing cancelled the work. So did exiting, for an executor's calls.

**Cause.** It looked only for futures.

**Fix.** Closing waits for them too (`client/futures/chores.py`). Exiting waits for an executor's calls, as the standard library's do. An explicit `close` still cancels those, and now warns.

**Test.** `test_closing_waits_for_whatever_was_fired_and_forgotten` and the two after it.
