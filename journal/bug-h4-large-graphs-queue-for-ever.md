# H4: large graphs queue for ever on an idle cluster

**Found by:** An independent tester.

**How it showed.** Past `--memory-budget`, a large graph was never admitted. Ahead of it was a finished detached job whose results were lost, or a task that waited for a GPU, or a submission whose structure never came.

**Cause.** `_room_will_come` in `safety/lifecycle.py` counts on every admitted graph to end, including those that cannot advance and uploads that have no deadline. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/core/large_graphs_queue_for_ever_on_an_idle_cluster.py`, `tests/bugs/isolation/one_submit_blocks_all_large_graphs.py`, expected to fail.
