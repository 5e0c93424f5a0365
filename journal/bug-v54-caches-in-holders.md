# V54: tasks ignore `cache_clear` on a cache that something holds

**Found by:** An independent tester.

**How it showed.** A cache in a decorator's closure, on a module's object or in a module's dictionary gave a file's old contents after it was cleared.

**Cause.** V46 looked only at globals, classes and `__wrapped__`.

**Fix.** It also looks in a function's closure, in a global dictionary with text for keys, and in a global object of one of the module's classes, if those have at most 1,000 items. A cache that is held more deeply, or made later, has no name that is sure to be the same in each process. That is under K8, as is a `cache_clear` that the module has bound to another name.

**Test.** `tests/bugs/client/cache_clear_is_ignored_in_holders.py`.

**Cost.** One look at those holders when a module is first seen, and for each note in an executor.
