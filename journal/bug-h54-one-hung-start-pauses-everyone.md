# H54: one new client paused a busy worker while a home folder hung

**Found by:** An independent tester.

**How it showed.** An analyst's issued file was in a folder that hung. A new client's executor waited to hide it, so the worker paused, and a graph that ran on executors which worked stood still. Each new client could stop one more worker.

**Cause.** The fix of K15 paused a worker for any executor that hung as it started.

**Fix.** A worker pauses for that only if it has no client's executor that works, so that the pause stops nobody.

**Still open.** An independent tester showed that an idle client counts too, so a new client's task can wait beside a healthy worker. `hung_home_folder_beside_an_idle_client.py` is expected to fail.

**Test.** `tests/bugs/operating/hung_home_folder_pauses_busy_workers.py`.

**Cost.** Such a worker keeps the new client's task until the folder answers or its other clients have gone, as it did before the fix of K15.
