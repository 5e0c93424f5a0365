# T118: a future's retry skipped its half-written file

**Found** by the audit of af1c33f2, whose tester reproduced it. A task raised in mid-write, and `future.retry()` returned half its lines. So did `retries=1`, if the file had no `with` block.

**Cause.** A retried future is another task, so it inherited nothing. The second is [T98](bug-t98-retry-keeps-an-unclosed-file.md).

**Fix.** A raised future's record has a digest of its key, and lasts as long as its client. A run with that key inherits it. And a task's error now has a note that names its unfinished files.

**Test.** `isolation/retry_takes_half_file.py`, and `test_no_retry_skips_what_an_exception_cut_short`. Scripts are in `tests/bugs/`, and tests in `tests/faults/test_left_files.py`.

**Cost.** While there is such a record, that user's runs look up their keys.
