# H54: one new client paused a busy worker while a home folder hung

**Found by:** An independent tester.

**How it showed.** An analyst's issued file was in a folder that hung. A new client's executor waited to hide it, so the worker paused, and a graph that ran on executors which worked stood still. Each new client could stop one more worker.

**Cause.** The fix of K15 paused a worker for any executor that hung as it started.

**Fix.** While the worker has a client's executor that works, the pause lasts 2 s, which is enough to hand the tasks back. The first fix did not pause such a worker at all. An independent tester showed that one idle notebook then kept a new client's task stuck beside a healthy worker.

**Test.** `tests/bugs/operating/hung_home_folder_pauses_busy_workers.py`, and `hung_home_folder_beside_an_idle_client.py`.

**Cost.** While the folder hangs, such a worker may be given the new client's tasks again. Each time they wait 10 s, and its other clients a few seconds.
