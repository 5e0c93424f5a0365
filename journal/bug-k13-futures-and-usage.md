# K13: wrong errors and reports for futures, and usage that misses jobs

**Found by:** The developers, who left it in [Futures](futures.md#left) and [the job pages](job-pages.md).

**How it showed.** Four parts were reproduced on the real programs:

- A job of futures shows as done in `tidegraph jobs`, though its call raised.
- `tidegraph usage` does not count a finished detached job while it is kept.
- When an operator cancels a batch, a call fails that read nothing of it, if another call of its own batch did.
- A detached job that loses a future raises `GraphLost` in another client, without the future's name.

Two were not reproduced, nor tried: that the readers of a dropped future lack its exception if it raises when computed again, and that a large `at_most_once` result is freed only with its batch.

**Cause.** A batch of calls is one graph, and so one job, and the scheduler fails and reports graphs whole. Only the submitting client knows the calls' names. Usage counts a job when its record ends, which for a detached one seems to be when it is freed.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** In `tests/bugs/test_admitted_waits.py`, expected to fail: `test_the_history_shows_that_a_call_raised`, `test_usage_counts_a_detached_job_that_is_done`, `test_ending_a_batch_spares_calls_that_do_not_read_it` and `test_any_client_is_told_which_future_a_detached_job_lost`.

**Since.** Ending a batch now fails only the calls that read it, by the fix of [J1](bug-j1-source-destroys-finished-job.md). The rest is open.
