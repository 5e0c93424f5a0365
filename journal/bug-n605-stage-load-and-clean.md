# N605: one death fails tasks that stage, load and clean up

**Found by** an independent tester.

**How it showed.** The loaded array was lost, and the graph failed. 0.4.0 staged the files again.

**Cause.** A finished writer's result is now kept, so recomputing stops at it, though its files have been removed since.

**Fix.** None, but that it is loud: see [V606](bug-v606-a-reader-does-without-its-files.md). Pinning each cleaner's inputs for good would fill the cluster with no fault. They would have to be pinned only while they are needed.

**Cost.** None.

**Test.** `test_nor_need_it_fail` in `tests/faults/test_repeating.py` is expected to fail.
