# J415: an `at_most_once` step before `set_index` starts twice

**Found by** an independent audit.

**How it showed.** Each partition's step ran twice, with no error. The manual said to persist it first, but the guarantee was "never started twice".

**Cause.** Dask computes a frame to choose its divisions, and again for the result. It does the same to find categories, sizes, lengths and missing types.

**Fix.** Those computations, and our own looks at a frame in doubt, are *previews*. One whose compiled graph has a marked task raises before anything starts, and says to persist the step. A marked step that the preview does not need is not refused.

To persist it unasked would hold a whole frame in memory, and run side effects for a result that may never be computed. To refuse any marked key that the client has already run would also refuse a program that computes twice on purpose.

**Cost.** Such programs now raise. A library's own eager step, such as xarray's `where(drop=True)`, still counts as a computation that the program asked for.

**Test.** `tests/client/test_previews.py`.
