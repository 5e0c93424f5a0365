# N193: a write that is submitted before any worker has joined fails

**Found by** an independent tester.

**How it showed.** A client called `to_csv` on a cluster with no workers, and then one joined with a `--data` below the top of the disk. The call raised, and a second one worked. The guarantees say so, but a cluster that grows from nothing meets it with its first write.

**Cause.** With no worker to ask, the client [guesses the top](one-lasting-folder.md). The worker's tasks cannot rename a file out of a home above their folder for data.

**In 2cd11efb.** The first call wrote both files.

**Fix.** It is open. The scheduler could be told the folders for data, or the client could move its fences and go on.

**Test.** `test_a_write_may_be_submitted_before_a_confined_worker_joins`, in `tests/bugs/test_lasting_folder.py`.
