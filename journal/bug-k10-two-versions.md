# K10: one graph runs two versions of a module or a library

**Found by:** It was admitted in the documents.

**How it showed.** An executor that starts after an edit imports the new file. A graph whose workers drain moves to ones with other libraries.

**Cause.** Executors import files as they are on disk. Environments are a preference once a graph's own have gone.

**Fix.** Not fixed, and no fix was built. Refusing files that changed after submission would fail a night's job, or the recomputation of persisted data, for an edited comment. The serial answer needs the sources as they were, which `modules=` gives.

**Test.** `test_a_graph_runs_one_version_of_a_module` and `test_a_graph_runs_one_version_of_a_library`, expected to fail.
