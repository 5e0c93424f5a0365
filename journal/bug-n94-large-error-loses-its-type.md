# N94: a large exception lost its type

**Found by:** An independent tester.

**How it showed.** `except json.JSONDecodeError` missed the error of a 5 MB file.

**Cause.** A pickle of over 1 MiB was dropped whole.

**Fix.** Such an exception is sent without its arguments and attributes of over 32 KiB (`values/failures.py`). Its traceback comes as text. One that cannot be pickled at all is still a plain `TaskError`.

**Test.** `tests/bugs/core/large_error_loses_its_type.py`.

**Cost.** None that we know of.
