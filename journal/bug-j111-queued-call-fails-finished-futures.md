# J111: a queued call fails an unsaved map's finished futures

**Found by:** An independent tester.

**How it showed.** A map over 100 MB of the client's arrays did not fit the state's disk. After a clean restart the scheduler logged that the graph keeps its values, but its finished future then raised `ClusterError`.

**Cause.** By reading: a run that was assigned before the restart pulls its argument. For a bare graph, `sessions/workers.py` answers any `PullBlob` with a `SpoolFailed` that names no task, which fails the whole graph.

**Fix.** Only that worker's unfinished runs of the graph fail.

**Cost.** A pull does not name its task, so a run there that already had its arguments fails too.

**Test.** `tests/bugs/operating/queued_call_fails_finished_unsaved_futures.py`.
