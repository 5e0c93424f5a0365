# T713: only the last 512 files of an unheeded error are suspected

**Found by** reading the code.

**How it showed.** A file that was opened first and closed by the exception had no mark, if the task had made 512 others since.

**Cause.** A cap.

**Fix.** It has gone. A log has its own limit.

**Cost.** More records after such an error.

**Test.** `test_every_file_that_an_unheeded_error_may_have_closed_is_marked` in `tests/faults/test_repeating.py`.
