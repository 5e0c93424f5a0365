# J24: one hung home folder froze every worker

**Found by:** An independent tester.

**How it showed.** An analyst's folder, which held an issued file, hung for over a lease. At the next `user` command every worker was given up, with all that it held.

**Cause.** The fixes of I3, I6 and I7 looked at every protected path on the worker's event loop.

**Fix.** The loop now asks a thread, and waits half a second at most. It renews the policy only once every path has answered.

**Test.** `tests/bugs/operating/hung_home_folder_freezes_every_worker.py`.

**Cost.** While a protected path hangs, new paths are not hidden from running executors. A worker that joins, and a new executor, still wait for it, as they did before.
