# T401: a file is converted twice

**Found by** an independent tester.

**How it showed.** A task replaced a file by its converted copy, and shared a log with another. After a death, 300 K was -246.

**Cause.** The other's line made the run one that could not be undone. Its rerun then only had to write the same files again, and could read them first.

**Fix.** [The rule for running again](when-a-writer-runs-again.md) refuses a run that added to an old file. What any other has left must be written afresh and unread, and the original is set aside.

**Cost.** Such a task now fails after a death, unless it has `retries`.

**Test.** `test_a_file_is_not_converted_twice` in `tests/faults/test_repeating.py`.
