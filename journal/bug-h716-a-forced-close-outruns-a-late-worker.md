# H716: a forced close outruns a late worker

**Found by** CI, as `test_a_worker_dies_while_its_reports_are_still_on_their_way` closed its client.

**How it showed.** `client.close(force=True)` never returned, with a worker whose reports came 4 s late.

**Cause.** The client asks for the kill at each poll. Each request was a new order with a new ticket, and only the answer to the latest counts, so it never came.

**Fix.** A request is passed on only if it forces another task, or a worker has had a gentler order since.

**Cost.** None.

**Test.** `test_a_kill_that_is_asked_for_again_and_again_ends_on_a_late_worker` in `tests/sim/test_finishing.py`.
