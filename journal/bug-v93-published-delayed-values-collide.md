# V93: two published Delayed values are taken for one

**Found by:** An independent tester.

**How it showed.** A nightly script persisted a file's data, and published a `Delayed` on it, from `to_delayed` or by indexing. Two nights' datasets gave 1 and 2 alone, but 1 and 1 when computed together.

**Cause.** `datasets._renamed` gives new names only to collections that consist of persisted chunks, and `must_persist` leaves out a private `Delayed`, since it may write. So its persisted inputs, and the tasks on them, keep the names of their recipe, and Dask merges the two graphs.

**Fix.** None yet.

**Test.** `tests/bugs/client/published_delayed_values_are_taken_for_one.py`.
