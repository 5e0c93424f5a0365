# J506: dataset is lost for a failed sibling

**Found by:** An independent tester.

**How it showed.** My dataset, which is not random, was lost with its workers and not made again, because another collection that I had persisted together with its input (`wait=False`) once raised.

**Cause.** The failed graph is suspended and runs nothing, and `suspending.fail_readers` fails whatever waits for one of its lost outputs, even one that does not rest on the failed task.

It also expired after an hour, and took its recipes along.

**Fix.** Such a graph is *salvaged* (`safety/salvaging.py`): as it expires, or once kept data waits for an output that it has lost. Its unfinished outputs are dropped and it is closed, so the rules of any closed source apply.

| Option | Outcome |
|---|---|
| Let a suspended graph run what it had finished | It would keep the retry. But some forty places take "suspended" for "runs nothing", and the recipes would still expire |
| Send each collection as its own graph | Collections share tasks, and one collection can have a failed chunk |
| Close it (chosen) | It can no longer be retried, but only where the data was lost before |

Random runs of the simulator seldom come here: 4 of 382 that had the right shape. With a failure forced into each source, 49 of 224 did. That showed that a closed graph ran the lost splits of a barrier that it had abandoned, which is mended too.

**Still open** for a graph with one of Dask's writers, whose turn has ended, and for one that fails outright for an `at_most_once` task.

**Cost.** The graph's columns and recipes stay for as long as the data does.

**Tests.** `tests/faults/test_salvaged_sources.py`, with an expected failure for the rest, and `a_failed_source_is_needed_again` in `tests/sim/test_simulator.py`.
