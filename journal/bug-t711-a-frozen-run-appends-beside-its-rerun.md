# T711: a frozen run appends beside its rerun

**Found by** reading the code.

**How it showed.** A task had an old file open for appending as its worker froze. It ran again elsewhere, and the first run could still add its line on waking.

**Cause.** Only a file that was open for updating had a mark, and an unchanged file counted as undone.

**Fix.** A log says whether such a file is open. If its run was given up and somebody may still have it open for writing, the task fails, unless it has `retries`. A mark would have refused every later task that adds to that log.

**Cost.** Only a machine's own disk can say that nobody has the file open. So on shared storage, a worker that is killed in the middle of an append fails that task.

**Test.** `test_nor_is_one_that_it_may_yet_add_to` in `tests/faults/test_repeating.py`.
