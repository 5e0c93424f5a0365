# V261: a finished run is not undone when its result has to be made again

**Found by** reading, while mending [V260](bug-v260-lost-as-it-returns.md), and then shown on real processes.

**How it showed.** A task archived its parts, removed them, and returned 1 MB. Its worker was killed, and a reader had it run again. The archive was then empty, with no error.

**Cause.** A log ends when its run's result has come. The scheduler keeps a result of `None` itself, but any other can be lost.

**In 2cd11efb.** By reading, the same: it undoes nothing.

**Not fixed.** Logs could last for as long as their tasks may be run again. Then every removed file would keep its room until its graph ended, and later tasks that had rightly moved or changed the outputs would make the rerun fail. Neither has been measured.
Another way is to copy the small results of runs that have removed or updated old files, and to raise if one is lost all the same. That refuses a task that only replaces its output.

**Test.** `test_a_run_whose_result_is_lost_is_undone_or_not_repeated` is expected to fail.

## The fix in 0.5.0

A finished writer's result is pinned and copied, and its log stays until that is done. After that a rerun is refused. [The rule for running again](when-a-writer-runs-again.md) has the choices and their costs. `test_a_finished_writer_outlasts_one_death_and_is_refused_after_two` in `tests/faults/test_repeating.py` shows it.
