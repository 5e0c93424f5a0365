# H34: dropping a persisted frame can deadlock the client

**Found by:** An independent tester.

**How it showed.** A script that dropped a persisted frame, and went on with dataframes, hung now and then.

**Cause.** The fix of H29 worked on Dask's expressions in a background thread. Before Python 3.12 each `cached_property` has one lock for all instances, and two threads took those in opposite orders.

**Fix.** That thread only fetches digests. Names are worked out in the user's thread, at a later `persist` or when divisions are chosen (`graph/dask/serial_names.py`).

**Test.** `test_no_other_thread_works_on_expressions`.

**Cost.** A frame that is persisted from a persisted one keeps its other inputs until then, or until it is dropped.
