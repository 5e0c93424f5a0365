# N605: one death fails tasks that stage, load and clean up

**Found by** an independent tester.

**How it showed.** The loaded array was lost, and the graph failed. 0.4.0 staged the files again.

**Cause.** A finished writer's result is now kept, so recomputing stops at it, though its files have been removed since.

**Fix.** Partial. Once a run has destroyed a file, and again as each such run finishes, the graph is owed a cut of its whole frontier, whatever that costs. Pinning each cleaner's inputs for good would fill the cluster with no fault, whereas a cut is let go for the next.

**Still open** if no copy has been made: with one worker and no storage, within a second or so, or if the frontier does not fit. It is then loud: see [V606](bug-v606-a-reader-does-without-its-files.md). To stage the files again would leave them behind, where a serial run has removed them.

**Cost.** Such a graph copies more, up to its share of the memory for cuts.

**Tests.** `test_so_what_it_has_read_is_copied` in `tests/faults/test_repeating.py`. `test_nor_need_it_fail` is expected to fail.
