# C401: a module's cfunc crashes its executor

**Found by:** An independent tester.

**How it showed.** A task that gave a `numba.cfunc` to SciPy ended in a segmentation fault.

**Cause.** The object was pickled with its code's address in the script.

**Fix.** It is compiled again in the executor. As for other compiled functions, it is refused if a global that it reads has changed. A pointer that the module took from it is refused, as any `ctypes` pointer is.

**Cost.** One that reads globals is compiled a second time in the script, to see which values it has.

**Test.** C401's script, and `tests/client/test_faithful_copies.py`.
