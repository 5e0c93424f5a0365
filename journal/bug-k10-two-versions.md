# K10: one graph runs two versions of a module or a library

**Found by:** It was admitted in the documents.

**How it showed.** An executor that started after an edit imported the new file. A graph whose workers drained moved to ones with other libraries.

**Cause.** Executors imported files as they were on disk. Environments were a preference once a graph's own had gone.

**Fix.** The first executor to import one of the analyst's files keeps a copy in a folder that the client names, and the others import that copy if the file has been edited since (`graph/recipes/sources.py`). The client names a new folder once it sees an edit, which so reaches its next graph. A task that imports a module again gets the file as it is, since it may have written it.

**Still open** where workers cannot write to the client's temporary folder, and for modules that they import by themselves, as through `PYTHONPATH`. Those count as installed, and workers on different machines have no folder in common.

We tried counting the folders of `PYTHONPATH` as the analyst's own. The test then passed. But an executor unloads those modules between environments, and sites often provide compiled libraries in that way. With NumPy there, every task after a change of the client's search path raised "cannot load module more than once per process". Keeping them loaded does not help, since an executor may have imported its version before the graph began. As for other users, the copies are code that tasks run, so a folder that another user can write would let that user run code in the analyst's tasks.

**Test.** `test_a_graph_runs_one_version_of_a_module`, which is expected to fail for an installed one, and `test_a_graph_runs_one_version_of_a_library`.

**Cost.** Each submission looks at the files that tasks have imported. The copies of a client that was killed or submitted a detached job stay in the temporary folder for 30 days.

## Different libraries

A graph whose last worker has gone, and that moves to workers with other libraries, now gives up all that it has made and begins again (`rollback.begin_again`). Persisted values that have been read are kept. That costs the work done so far.

**Still open.** At first a graph that had written began again too. An independent tester showed that this repeated finished writes, and undid what a later `at_most_once` task had done to the files. Keeping only the writes would not help, since the files would hold both versions' work. Failing instead would lose confirmed jobs to an upgrade that is promised to be safe. So a graph that has had side effects goes on with what it has.

**Test.** `test_a_graph_runs_one_version_of_a_library`, whose form with side effects is expected to fail. `tests/sim/test_insurance.py`, and the two `upgrade_` scripts in `tests/bugs/`.
