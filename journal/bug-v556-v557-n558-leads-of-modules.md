# V556, V557 and N558: three leads about modules

**Found by** an independent tester.

**How it showed.** A class that a task had defined was missing from its base's register after a new image. `VIEW.base is BASE` was false in a task. One of wrapt's functions could not be submitted itself. 0.4.0 does the same.

**Cause.** What a task does to a module stays in that copy. An array and its views were all made again over one run of bytes. Only an image's pickler knows wrapt's proxies, and it does not share them.

**Fix.** V557: in an image, the array that owns the memory is made first, and its views over it. Values keep their bytes.

**Still open.** V556 is a task's change to a module, made by a hook. The serial answer needs that change in every other process, in an order that a graph does not have. To raise at the class statement would fail every task that defines a class and uses it there, which is right today. N558 was not tried.

**Cost.** None.

**Test.** `test_a_modules_view_has_its_base`, and two expected failures in `tests/client/test_one_copy.py`.
