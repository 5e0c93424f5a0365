# K13: wrong errors and reports for futures, and usage that misses jobs

**Found by:** The developers, who left it in [Futures](futures.md#left) and [the job pages](job-pages.md).

**How it showed.** Four parts were reproduced on the real programs:

- A job of futures showed as done in `tidegraph jobs`, though its call raised.
- `tidegraph usage` did not count a finished detached job while it was kept.
- When an operator cancelled a batch, a call failed that read nothing of it, if another call of its own batch did.
- A detached job that lost a future raised `GraphLost` in another client, without the future's name.

**Cause.** A batch of calls is one graph, and so one job, and the scheduler failed and reported graphs whole. Only the submitting client knew the calls' names. A detached job's record ended only when it was freed.

**Fix.** A job of futures of which a call failed ends as failed. A detached job's record ends when it is done. Its plan carries the names of the futures that it reads. Ending a batch fails only the calls that read it, by the fix of [J1](bug-j1-source-destroys-finished-job.md).

The readers of a dropped future that raised when it was computed again lacked its exception, since the client had closed that batch. It now listens for such exceptions while any reader lives. A large `at_most_once` result was freed only with its batch. It now goes once it has no future and no graph refers to it.

**Test.** In `tests/bugs/test_admitted_waits.py`: `test_the_history_shows_that_a_call_raised`, `test_usage_counts_a_detached_job_that_is_done`, `test_ending_a_batch_spares_calls_that_do_not_read_it` and `test_any_client_is_told_which_future_a_detached_job_lost`. Also `test_a_reader_is_told_what_a_dropped_future_raised_when_it_ran_again` and `test_an_unrepeatable_result_goes_with_its_future_and_its_readers`.

**Cost.** Freeing such a result waits for a sync of the state.
