# K11: Dask drops `at_most_once` annotations

**Found by:** It was admitted in the documents.

**How it showed.** A task that crashed ran again, if it was a dataframe's or had been through `to_delayed` or `optimize`.

**Cause.** Dask's optimisers discard annotations, and dataframes record none.

**Fix.** While a client is open, the annotation becomes a mark in the tasks before Dask optimises them, and on the functions that are given to a dataframe (`client/kept_marks.py`).

**Still open** for what is built before any client is open, when nothing of ours runs.

**Test.** `tests/client/test_kept_marks.py`, and `test_an_annotated_task_starts_at_most_once`. `test_an_annotation_outlasts_to_delayed_with_no_client_open` is expected to fail.
