# N40: a result that holds a function under its own name is taken for random

**Found by:** An independent tester.

**How it showed.** After the only worker died, a future of `{"transform": transform}` failed as different.

**Cause.** A pickle shows whether equal strings are one object. The key and the code's name were, but only in an executor's first run.

**Fix.** A result's code objects are pickled with strings of their own (`values/process_ids.py`).

**Test.** `tests/bugs/client/function_under_its_own_name_looks_random.py`.

**Cost.** None that we know of.
