# N65: `wait` passes over a `DataTree`

**Found by:** An independent tester, by reading.

**How it showed.** `wait(tree.persist(wait=False))` returned at once, with nothing in `done`, while the chunks were still being made.

**Cause.** Unlike xarray's other objects, a tree is no Dask collection.

**Fix.** The variables of its nodes are searched (`client/futures/waiting.py`). That serves `cancel`, `progress` and `fire_and_forget` too.

**Test.** `test_wait_takes_a_persisted_tree`.

**Cost.** None that we know of.
