# H414: after a restart with thousands of ended jobs, nothing runs

**Found by:** An independent tester.

**How it showed.** With 6,000 ended detached jobs, the first job after a restart waited for one to five minutes.

**Cause.** The restart offered every graph to the workers. Ended ones left the line four at a time, and each offer walked them all.

**Fix.** `balance.offer` passes over a graph that has ended.

**Test.** `test_graphs_that_have_ended_are_not_offered_to_workers_again`, in `tests/scheduler/test_kept_calls.py`.
