# J116: a forked child's exit drops its calls

**Found by:** An independent tester.

**How it showed.** A child of `multiprocessing` opened its own client, fired one call, gave another to an executor, and returned. Its status was 0, and neither ran.

**Cause.** The wait at exit is a `weakref.finalize`, and so an `atexit` hook. A forked child ends by `os._exit`, after only `multiprocessing`'s finalizers and `threading`'s hooks.

**Fix.** In such a child, one of `threading`'s hooks starts a thread that closes the client once all other threads have ended. To close it in the hook itself would cut off the child's own threads, which are joined later. We first used a finalizer of `multiprocessing`, but newer Pythons run those after the join.

**Test.** `tests/bugs/client/forked_childs_exit_drops_its_calls.py`.

**Cost.** None.
