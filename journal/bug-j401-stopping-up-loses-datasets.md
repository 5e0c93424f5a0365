# J401: stopping `tidegraph up` loses datasets

**Found by:** An independent tester.

**How it showed.** SIGTERM, as in the tutorial, and a restart lost a random dataset, and failed a detached `at_most_once` job.

**Cause.** `up` drained its workers only if it had storage. That test was older than `--drain-space`.

**Fix.** It drains whenever it has a state, on SIGINT too. It stops as soon as the core says that all is saved and no effect is under way, so that it need not sit out the grace.

**Cost.** Ctrl-C can now take the whole grace, if a task of a user's own code is running. A second signal ends that.

**Test.** `found_in_0_4/core/stopping_up_loses_datasets_and_jobs.py`.
