# V93: two published Delayed values are taken for one

**Found by:** An independent tester.

**How it showed.** A nightly script persisted a file's data, and published a `Delayed` on it, from `to_delayed` or by indexing. Two nights' datasets gave 1 and 2 alone, but 1 and 1 when computed together.

**Cause.** `datasets._renamed` gives new names only to collections that consist of persisted chunks, and `must_persist` leaves out a private `Delayed`, since it may write. So its persisted inputs, and the tasks on them, keep the names of their recipe, and Dask merges the two graphs.

**Fix.** Each task of such a value that reads persisted data, at any remove, is named after the graphs that made that data (`graph/dask/renaming.py`). Random names would have had two values repeat a write that they share, and persisting would have run it unasked.

**Cost.** Publishing spells out those layers' tasks. A dataset that an earlier release published keeps its names until it is published again.

**Tests.** `tests/bugs/client/published_delayed_values_are_taken_for_one.py` and `tests/graph/test_renaming.py`.
