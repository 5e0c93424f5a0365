# J45: with a long `--checkpoint-seconds`, a drain saved nothing of a young graph

**Found by:** Two independent testers.

**How it showed.** Every worker was drained beside working storage, and a confirmed job and a future were lost all the same.

**Cause.** A graph gets its folder on storage after half of `--checkpoint-seconds`, and workers make none. The saves that the fix of J37 orders all failed until then.

**Fix.** The scheduler makes the folder as it sends an order to save. A save that is still too early is ordered again at the next tick.

**Test.** `tests/bugs/operating/drain_comes_before_the_graphs_folder.py`, and `test_a_folder_that_is_not_yet_due_is_made_for_a_save`.

**Cost.** With `--checkpoint-dir`, the scheduler looks at the kind of each message to a worker.
