# N31: a client's hooks into Dask could be missing for good

**Found by:** The developers, in CI.

**How it showed.** In one process of one run of the quick tests, no rechunk or shuffle became an exchange, and `method="p2p"` raised.

**Cause.** The functions were not wrapped, and only the first activation ever tried. What spoilt that one was **not found**: the failure did not come back in one more full run, nor in partial ones.

**Fix.** Every activation checks each function, and wraps those that are not.

**Test.** `tests/graph/test_library_hooks.py`.

**Cost.** None that we know of.
