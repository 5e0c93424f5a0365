# J37: a drain of all workers lost what storage could have kept

**Found by:** An independent tester.

**How it showed.** Every worker was drained, with `--checkpoint-dir` working. A detached job failed for its `at_most_once` result, and so did a future of random bytes.

**Cause.** A draining worker's values went only to other workers. They reached storage only in checkpoints, which weigh time and not whether a value can be made again.

**Fix.** Once a tick, whatever cannot be replaced and is only on draining workers is saved (`policy/replication.py`), and its files are not thinned out with old cuts. Killing every worker at once still loses such values, with an error, unless a checkpoint has them.

**Test.** `tests/bugs/operating/drain_of_all_workers_ignores_storage.py`.

**Cost.** A drain may write to storage, even if another worker is just fetching the same value.
