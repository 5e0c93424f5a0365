# J592: closing does not wait for a finished job's replaced run

**Found by:** An independent tester of J409's fix.

**How it showed.** `client.close()` returned at once after a job that had succeeded. That job's replaced run then wrote over the script's own write.

**Cause.** The client asked the scheduler for runs under way only if it had an open or cancelled graph.

**Fix.** It asks if it has ever submitted one.

**Cost.** Closing takes a round trip, or 2 s if the scheduler is frozen.

**Test.** `found_in_0_4/core/close_returns_while_a_finished_jobs_replaced_run_goes_on.py`, by hand.
