# N95: one flipped bit changed or hid a job in the history

**Found by:** An independent tester.

**How it showed.** `tidegraph jobs` showed a job under another name, or left it out, with no warning.

**Cause.** Summaries had no checksum, and indexes were never checked.

**Fix.** New summaries have a checksum, and SQLite's integrity check runs when the file is opened (`jobs/archive.py`). Summaries of earlier releases, and the figures of daily usage, still have no checksum.

**Test.** `tests/bugs/operating/flipped_bit_changes_the_history.py`, also with `--drop`.

**Cost.** The history's thread reads the whole file once for each start.
