# N61: a value whose class names a cached function is taken for random

**Found by:** An independent tester.

**How it showed.** A future held an object of a script's class, whose method named a `functools.cache` or `singledispatch` function. After one death it "gave a different value when recomputed".

**Cause.** A pickle shows whether two equal strings are one object. Cloudpickle remembers the names of a function's globals for any equal code, so they may be those of an earlier call, or the very strings that the wrapper holds. The name of a `cached_property` may likewise be the key in its object's dictionary.

**Fix.** A result has its own copies of those names (`values/process_ids.py`, `values/definitions.py`), as it had of those in code.

**Test.** `test_a_result_that_names_them_has_the_same_bytes_whatever_ran_before` and `tests/bugs/writers/cached_function_looks_random.py`.

**Cost.** A few bytes for each global of a function in a result.
