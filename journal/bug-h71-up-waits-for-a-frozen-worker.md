# H71: `up` did not stop while one of its workers was frozen

**Found by:** An independent tester saw it once, and a developer reproduced it.

**How it showed.** After SIGTERM the scheduler stopped, but the command never exited.

**Cause.** It told its workers to stop, and waited for them with no limit.

**Fix.** After 20 s they are killed (`cli/local_workers.py`). Any drain is over by then.

**Test.** `test_up_stops_though_a_worker_is_frozen`, in `tests/cli/test_cli_cluster.py`.

**Cost.** None.
