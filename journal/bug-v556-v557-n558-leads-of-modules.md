# V556, V557 and N558: three leads about modules (open)

**Found by** an independent tester.

**How it showed.** A class that a task had defined was missing from its base's register after a new image. `VIEW.base is BASE` was false in a task. One of wrapt's functions could not be submitted itself. 0.4.0 does the same.

**Cause.** What a task does to a module stays in that copy. A view is made again over its base's memory. Only an image's pickler knows wrapt's proxies, and it does not share them.

**Fix.** None was tried.

**Cost.** None.

**Test.** Three expected failures in `tests/client/test_one_copy.py`.
