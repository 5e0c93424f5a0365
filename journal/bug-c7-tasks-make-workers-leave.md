# C7: a task made every worker leave for good

**Found by:** An independent tester.

**How it showed.** After a task removed the workers' folder, or once ten had exited just after their results, each worker drained and exited with status 0.

**Cause.** Confinement, and Python's own start, need a working folder. Any young executor's death without a culprit counted as a failure to start.

**Fix.** An executor says when it is ready, before any user code, and only a death before that is a false start. A worker keeps absolute paths, and starts its processes in `/proc` while its folder is gone. A worker that gives up exits with status 75, and `--count` replaces it after 30 s.

**Test.** `test_a_worker_outlasts_its_folder`, `test_executors_that_exit_after_their_results_are_no_false_starts` and `test_a_worker_that_gives_up_says_so_in_its_status`.

**Cost.** One message for each executor.
