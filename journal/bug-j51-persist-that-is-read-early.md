# J51: one death failed a persisted graph that was read before it had finished

**Found by:** An independent tester.

**How it showed.** Of `persist(wait=False)`, a quick output was read while a slow one still needed the unseeded value behind both. One worker died, the value was drawn again, and the whole graph failed, with a confirmed job that read it.

**Cause.** An output could be read, and so sealed, as soon as it had a second copy itself. The shared values behind it had none.

**Fix.** In part. From its first reader until it is complete, a persisted graph's shared values are pinned and copied (`policy/guards.py`). An independent tester found that this was skipped if the graph began on one worker, or if many graphs shared the room for it. Both are mended (`guards_are_skipped.py`).

**Still open** for a shared value that was released before the first reader came, for an exchange's splits, for more than 4,096 values or a sixteenth of the cluster's memory among all such graphs, and in the moment before a copy arrives. To close those, a reader would have to wait for a cut of everything that the graph holds. That was designed and not built: inner values cannot be copied, so it would wait for each long task, and every stencil or rechunk that is read early would be copied over and over. To make readers wait for the whole graph would undo `wait=False`.

**Test.** `tests/bugs/core/one_death_fails_a_persist_that_is_being_read.py`, also with `--detach`. `test_one_death_does_not_fail_a_persist_that_is_read_early` is expected to fail if the reader comes late.

**Cost.** Those values stay in memory, twice, until the graph is complete. They are given up under a cap or on a full worker. A `persist` that waits is not affected.
