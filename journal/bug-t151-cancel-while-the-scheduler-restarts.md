# T151: a clean-up deletes a later write after a restart

**Found by** an independent tester. It was never released.

**How it showed.** A script cancels a future while the scheduler restarts, and writes that call's file itself. The call unwinds once the scheduler is back, and its clean-up deletes the file.

**Cause.** `finishing.unwound` returns at once if the client is not connected, and `cancel` returns True.

**Fix.** A cancellation of unknown code now waits for the scheduler as `result` does, and says so after 2 s. It allows a lease more for a worker that is silent. `Client.close` had the same mistake with no fault at all, and now waits for the clean-ups of what it cancels.

Raising would have failed scripts that cancel in a `finally`. Killing the run in place of unwinding it would still let it write, after `cancel` had returned, until the scheduler came back.

`close`, and the end of a `with` block, wait up to 22 s for a scheduler or a worker that is away. That covers a restart and the default lease (`test_no_clean_up_follows_a_client_that_closed_in_a_short_outage`).

**Still open** for a longer outage, and for a script that exits without closing, since every exit would otherwise hang in an outage.

**Dropped data.** The scheduler stopped its tasks only once the client had gone, so nobody waited for them. Closing now cancels those itself, unless a detached job reads them (`test_no_clean_up_of_dropped_data_comes_later`).

**Cost.** `cancel` and the first Ctrl-C take as long as an outage, up to `outage_timeout`, unless `side_effects=False`. So does an executor's `map` that times out. An independent tester found that it also waited for a local cluster that had been closed, which it no longer does. Closing over running tasks takes up to 7 s.

**Tests.** `tests/bugs/writers/cancel_while_the_scheduler_restarts.py` and `test_closing_returns_once_what_it_cancels_has_unwound`. `test_no_clean_up_follows_a_client_that_closed_in_an_outage` is expected to fail.

**Closed** by [a new rule](cancelling-does-not-interrupt.md), which replaces the fix above. Closing and exiting now wait for a writer, or raise.
