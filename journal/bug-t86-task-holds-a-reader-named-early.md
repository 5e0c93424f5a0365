# T86: a task fails if it holds a reader that was named before the client

**Found by:** An independent tester.

**How it showed.** A function that named a table with `dd.read_parquet` in it raised `RecursionError` as it was loaded.

**Cause.** The module has our wrapper under that name, so the original went by value, with a dispatcher of Dask's that cannot be loaded.

**Fix.** A diverted function (T85) travels as its wrapper, which goes by name (`values/codec.py`).

**Still open.** The analyst's own `pickle.dumps` refuses such a function once a client has opened, and `inspect.getfullargspec` lists none of its arguments, though `inspect.signature` does. We tried neither: leaving the original in its module changes every hooked call, and `functools.wraps` would copy a `__signature__` into functions that travel.

**Test.** `tests/bugs/client/task_holds_a_reader_named_early.py`. `test_a_diverted_function_lists_its_arguments` and `test_a_diverted_function_can_be_pickled_plainly` are expected to fail.

**Cost.** None.

**What that caused.** Another tester's decorator copied a diverted function's keyword defaults, was taken for it, and was dropped. The code must now be the diversion's too (`decorator_of_an_early_alias_is_dropped.py`).

**Closed since:** see [hooks](hooks-only-when-needed.md). Both tests must now pass.
A task still cannot return `dask.dataframe.read_csv` itself, but nor can plain `cloudpickle` copy it.
