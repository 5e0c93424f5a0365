# K11: Dask drops `at_most_once` annotations

**Found by:** It was admitted in the documents.

**How it showed.** A task that crashed ran again, if it was a dataframe's or had been through `to_delayed` or `optimize`.

**Cause.** Dask's optimisers discard annotations, and dataframes record none.

**Fix.** The annotation becomes a mark in the tasks before Dask optimises them, and on the functions that are given to a dataframe (`client/kept_marks.py`). That now holds from the moment that `tidegraph` is imported, whether or not a client is open (`client/mark_hooks.py`).

That left what was built before the import, of whose annotation Dask keeps no trace. But Dask loads its `sizeof` plugins as it is imported, before anything can be built. One of ours (`tidegraph_dask_plugin`) now imports `tidegraph` then. It is a package of its own, because a plugin that cannot be loaded makes `import dask` fail.

**Test.** `tests/client/test_kept_marks.py`, `test_an_annotated_task_starts_at_most_once` and `test_an_annotation_outlasts_to_delayed_before_any_client`, with and without the import.

**Cost.** Wherever Tidegraph is installed, importing Dask imports it too, which takes a few milliseconds, and wraps some of Dask's functions. They change only what has that annotation. A copy of the source that is merely on the path has no plugin, and must be imported first.

**Large array graphs.** A mark used to send a graph to the slow compiler. Marked tasks are now found from each layer's template, and kept out of chains. With 90,000 marked chunks, compiling and writing recipes took 20.1, 21.7 and 23.2 s before, and 1.8, 2.3 and 1.7 s after. A mark in a table, such as a large reduction's combining step, still takes the slow way.
