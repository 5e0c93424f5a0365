# K10: one graph runs two versions of a module or a library

**Found by:** It was admitted in the documents.

**How it showed.** An executor that started after an edit imported the new file. A graph whose workers drained moved to ones with other libraries.

**Cause.** Executors imported files as they were on disk. Environments were a preference once a graph's own had gone.

**Fix.** The first executor to import one of the analyst's files keeps a copy in a folder that the client names, and the others import that copy if the file has been edited since (`graph/recipes/sources.py`). The client names a new folder once it sees an edit, which so reaches its next graph. A task that imports a module again gets the file as it is, since it may have written it.

**Still open** where workers cannot write to the client's temporary folder, and for modules that they import by themselves, as through `PYTHONPATH`. Those count as installed, and workers on different machines have no folder in common.

**Test.** `test_a_graph_runs_one_version_of_a_module`, which is expected to fail for an installed one, and `test_a_graph_runs_one_version_of_a_library`.

**Cost.** Each submission looks at the files that tasks have imported. The copies of a client that was killed or submitted a detached job stay in the temporary folder for 30 days.
