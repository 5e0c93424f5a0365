# T37: after a gap in the numbers, Parquet appends replaced each other's files

**Found by:** An independent tester.

**How it showed.** One client was killed in an append. Every later append then lost a file of the one before.

**Cause.** Dask numbers an append from the count of the files.

**Fix.** It begins at the first number from there at which none of its names is in use. A `name_function` that ignores its number still replaces its file.

**Test.** In `tests/client/test_changed_targets.py`: `test_appends_after_a_gap_in_the_numbers_replace_nothing`.

**Cost.** `name_function` is called more often.
