# T131: an unread failure, or dropped data, cuts tasks short

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** A file that a task was rewriting was cut short in two ways. The client closed after a failure that nobody had read, or an error dropped unfinished data from `persist(wait=False)`.

**Cause.** Only an error that had been read made closing wait. And the scheduler interrupts the runs of a graph whose owner has released it, though nobody cancelled them.

**Fix.** Any failure that the client hears of now makes closing wait. And a graph that is retired before it is closed counts as *let go*, not cancelled, so its started runs are left to finish, whether it is removed or pruned for its readers. Closing after a task's error waits for those too. The simulator had excused this, since its witness took a `Retire` for a request to stop.

**Cost.** A dropped collection's running tasks keep their slots until they end or the client closes, unless they have `side_effects=False`. `client.cancel` stops them.

**Tests.** `test_dropping_persisted_data_lets_its_started_tasks_finish`, `test_an_error_that_drops_data_and_ends_the_script_cuts_no_task_short`, and `tests/bugs/client/unread_failure_cuts_other_tasks_short.py`.
