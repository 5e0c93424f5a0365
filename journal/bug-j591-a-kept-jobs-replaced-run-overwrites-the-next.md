# J591: the replaced run of a kept job writes over the next job

**Found by:** An independent tester of J409's fix.

**How it showed.** A detached job, or a future that was still held, had returned. Its replaced run on a stalled worker then wrote over the next job's row.

**Cause.** Only the closing of a graph made later graphs wait for its replaced runs.

**Fix.** `stopping.stop_overtaken` does that as soon as the job or the call has its answer.

**Test.** `test_later_graphs_wait_for_the_replaced_run_of_one_that_is_kept`, in `tests/scheduler/test_kept_calls.py`.
