# V27: an edit during a graph leaves old code in numba's cache

**Found by:** An independent tester.

**How it showed.** After a module with `njit(cache=True)` was edited under a running graph, later graphs and plain Python ran the old code.

**Cause.** The fix of K10 compiled the earlier source under the edited file's path, by which numba stamps its cache.

**Fix.** The earlier source is a file of its own, and its code names that.

**Test.** `tests/bugs/client/edited_numba_module_keeps_its_old_code.py`.

**Cost.** Tracebacks from such a module name the copy.
