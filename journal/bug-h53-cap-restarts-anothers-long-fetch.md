# H53: a capped user's work kept throwing away another's long fetch

**Found by:** An independent tester.

**How it showed.** A task that read 28 MB at 2 MB/s had not run after 80 s, beside a capped user's quick tasks.

**Cause.** When a capped user's queue stopped, the worker was asked for everybody's queue, with the runs that were fetching.

**Fix.** It is asked for that user's graphs only (`policy/limits.py`).

**Test.** `tests/bugs/core/cap_restarts_anothers_long_fetch.py`.

**Cost.** `Retract` has one more field.
