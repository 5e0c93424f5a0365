# K1: a failing state disk voided confirmed jobs

**Found by:** The documents admitted it.

**How it showed.** With the state's disk failing, one new client, graph or grant, and then the scheduler's end, lost every detached job. If an `at_most_once` task ended while the disk failed, a restart failed its job.

**Cause.** To go on working, the scheduler gave up its state at the first step that could not be undone. Before that step its pings still let workers forget reports that had not been logged.

**Fix.** If the state has a confirmed job, it is never given up. That step waits, and the scheduler stands still as it does for a hung disk, trying a snapshot every 5 s. With unfinished `at_most_once` work it stands still at once. `status` is answered out of turn, and says so. A mark is no longer left for a sync that followed a failed one, which could have condemned the state. A state with no confirmed job is given up as before, since graphs in flight may be failed.

We considered letting other graphs run on while only the detached ones wait. The state on disk would then lack workers, clients and numbers that had been given out, and a restart from it would need a second way to recover that no simulator checks.

**Test.** In `tests/faults/test_failing_state_disk.py`: `test_confirmed_jobs_outlast_a_scheduler_that_ends_while_the_disk_fails`, for four kinds of step, and `test_an_at_most_once_task_that_ends_while_the_disk_fails_still_counts`.

**Cost.** Availability. While the disk fails and the state holds a detached job, even a finished one, no new task starts and submissions raise `SchedulerUnavailable`. The old logs are no longer deleted to make room, so somebody must free some.
