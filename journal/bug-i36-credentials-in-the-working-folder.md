# I36: credentials in the working folder are open without user namespaces

**Found by** an independent tester. It was found by reading: the worker reports the gap, and runs tasks.

**Cause.** Landlock can leave a path out of a folder only by forbidding new files there.

**Fix.** Once the cluster has an analyst, workers hide cluster files and their private folders wherever they are. If that closes the temporary folder, tasks get another inside it. Until then every task is an administrator's, who holds those credentials already, so a plain `tidegraph up` works as before. [A refusal](bug-i34-hide-fails-open.md) would have stopped it.

**Cost.** On such machines, tasks of a cluster with analysts cannot add files directly to a folder that holds credentials. The worker and the task's error say so. Its existing subfolders are as before.

**Test.** `test_an_analyst_reads_no_credentials_in_the_working_folder`, in `tests/bugs/test_open_guards.py`.
