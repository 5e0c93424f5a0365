# V180: a set-up of numba, logging, sys or signal is lost (open)

**Found by** an independent tester.

**How it shows.** With `numba.config.BOUNDSCHECK = 1` at a module's top, a task reads past an array and returns 0.0 where the script catches `IndexError`. With `DISABLE_JIT`, an integer overflows only in the task. After `logging.captureWarnings(True)`, tasks' warnings miss the log. After `sys.modules['scipy'] = None`, a task imports it. A handler for `SIGALRM` is lost, so a task's alarm kills its executor.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** `set_ups._CARRIED` excuses these libraries whole, though only parts of their state travel.

**Test.** `test_a_set_up_of_a_library_that_partly_travels_is_right_or_raises` in `tests/bugs/test_ordinary_modules.py` is expected to fail.
