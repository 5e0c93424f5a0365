# N31: a client's hooks into Dask could be missing for good

**Found by:** The developers, in CI.

**How it showed.** In one process of one run of the quick tests, no rechunk or shuffle became an exchange, and `method="p2p"` raised.

**Cause.** The functions were not wrapped, and only the first activation ever tried. What spoilt that one was **not found**: the failure did not come back in one more full run, nor in partial ones.

One way to spoil it was found later, by reading. The search for whoever had imported a function asked every module for its `__dict__`. That loads a lazy module (`importlib.util.LazyLoader`), and if its import fails, so did `Client()`. The tests import no such module, so this is not known to be what CI met.

**Fix.** Every activation checks each function, and wraps those that are not. The search runs no module's code.

**Test.** `tests/graph/test_library_hooks.py`.

**Cost.** None that we know of.
