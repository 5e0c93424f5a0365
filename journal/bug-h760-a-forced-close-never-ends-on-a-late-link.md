# H760: a forced cancellation never ends on a late link

**Found by:** CI. The clean-up of `test_a_worker_dies_while_its_reports_are_still_on_their_way` hung for 900 s, and a replay of its scheduler's log showed why.

**How it showed.** `close(force=True)` waited for ever, though the run had ended. Its worker's reports were 4 s late.

**Cause.** A client that forces a stop asks again every 0.2 s. Each request sent the worker a new order, and only the answer to the latest order ends the wait. So any round trip of over 0.2 s was too slow.

**Fix.** A request that forces nothing new sends no order to a worker that has one.

**Test.** `test_a_kill_that_is_asked_for_again_is_ended_by_a_late_answer`, in `tests/scheduler/test_kept_calls.py`.
