# V260: a run that is lost as it returns is run again, and not undone

**Found by** an independent tester, in the closing check: 1 of 218 tasks that wrote files, in 90 s of faults.

**How it showed.** A counter in a file ended at 8 for 4. A task that archived its parts and removed them left an empty archive, with no error.

**Cause.** The executor said that the run had returned, and awaited the answer before its result was reported. That news ended the run's log. A worker that died during the round trip left a task with no result and no log.

**In 2cd11efb.** The same loss, at any kill, since it undoes nothing.

**Options.**

| | Why not |
|---|---|
| Send the result with the news | The slot would look free while its executor still waited, and the client could see a result before its files were declared finished |
| Keep only a mark, so that the next run raises | It refuses tasks that are right to repeat, such as one that replaces its output by a rename |
| Keep only logs of runs that look unsafe to repeat | That is a guess: C code's read of a counter is not seen |

**Fix.** The log stays until the scheduler's core has taken that run's result. Until then the run counts as lost.
That is not so for a run that returns while its graph is stopping runs, as in a rollback. Its result is not wanted, and undoing it made a right rerun fail in CI. It counts as finished, as in [V261](bug-v261-finished-runs-are-not-undone.md).

**Cost.** The recorder can no longer discard what the run had kept. An errand does that, which needs a new executor, so they are gathered into one a second for each worker.

**Tests.** `test_a_run_that_is_lost_as_it_returns_is_undone`, also across a restart, and `test_what_a_run_has_kept_goes_once_its_result_has_come`.
