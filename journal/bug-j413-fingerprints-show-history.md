# J413 and J503: a fingerprint showed its executor's history

**Found by:** An independent tester.

**How it showed.** A dataset that held an exception was lost once any task had raised that type (J413). So was a frame with a text column, depending on what its executor had done first (J503).

**Cause.** Sending an error, or importing parts of Dask, registered tblib's reducer for good. And a class's objects share the strings of their attributes' names, which are not interned if the first was filled by a `__setstate__`. A pickle shows that.

**Fix.** Nothing is registered, and Dask's registration is ignored. Python's and libraries' exceptions always take a traceback, without Tidegraph's frames or the folders of libraries. An analyst's never does, unless it is the task's failure. Names that are not interned are replaced in an object's state.

Dropping all tracebacks was simpler, but most executors sent them, and tblib's reducer also keeps a library's `__init__` from running twice. For names, merging all equal strings needs a call in Python for each object, and would change every stored fingerprint. Looking at any object's `__dict__` changed the pickle of a `partial`, which has none until then, as tblib does to an exception. So only classes that are written in Python are looked at.

**Test.** `tests/values/test_value_history.py`.

**Cost.** A look at the names of each such object that is encoded. That was not timed.
