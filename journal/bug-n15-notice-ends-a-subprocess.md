# N15: a notice of preemption failed a task, or cut its answer short

**Found by:** An independent tester.

**How it showed.** SIGTERM to all of a job's processes ended a task's subprocess. The graph failed, or, if the task did not check the status, returned half an answer.

**Cause.** The executor ignored the signal, and the worker believed whatever the run then gave.

**Fix.** A run that had a subprocess, and whose executor got the signal, raises even if it returned. A draining worker hands back what raises, unless it is `at_most_once`. Such runs wait a moment first, since the signals do not all arrive at once.

**Test.** `test_a_run_whose_subprocess_got_a_notice_of_preemption_does_not_count`.

**Cost.** A task with a subprocess takes 5% longer, at most 0.25 s, and 0.25 s more to fail. If the subprocess alone is signalled, or much earlier, nothing can tell.
