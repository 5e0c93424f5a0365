# J30: a restart with the same command killed every running task

**Found by:** An independent tester.

**How it showed.** Checkpoint storage was away at one restart. At the next, with the same command, every worker killed its tasks, and a confirmed `at_most_once` job failed.

**Cause.** Tasks are ended when there is a new checkpoint folder, which they can see. A worker compared it only with the last scheduler's, and one without storage names none.

**Fix.** The scheduler names the folder that it was asked for, even if that failed. A worker goes on hiding every folder that it has heard of, and ends tasks only for one that it has not.

**Test.** `tests/bugs/operating/restart_with_the_same_command_kills_running_tasks.py`.

**Cost.** `Welcome` has a new field. A `--checkpoint-dir` that is really new still ends the running tasks.
