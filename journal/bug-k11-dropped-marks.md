# K11: Dask drops `at_most_once` annotations

**Found by:** It was admitted in the documents.

**How it showed.** A task that crashed ran again, if it was a dataframe's or had been through `to_delayed` or `optimize`.

**Cause.** Dask's optimisers discard annotations, and dataframes record none.

**Fix.** The annotation becomes a mark in the tasks before Dask optimises them, and on the functions that are given to a dataframe (`client/kept_marks.py`). That now holds from the moment that `tidegraph` is imported, whether or not a client is open (`client/mark_hooks.py`).

**Still open** for what is built before that import. Nothing of ours has run by then, and Dask has left no trace of the annotation in the graph, so no fix is possible short of changing every Python process at its start.

**Test.** `tests/client/test_kept_marks.py`, `test_an_annotated_task_starts_at_most_once` and `test_an_annotation_outlasts_to_delayed_before_any_client`, which is expected to fail without the import.

**Cost.** Importing `tidegraph` wraps some of Dask's functions.
