# T28: `to_csv` replaced a file that the client had open

**Found by:** An independent tester.

**How it showed.** A `NamedTemporaryFile` read back as empty, and what was then written through it was lost.

**Cause.** The commit renamed a new file over the one that the handle had.

**Fix.** The planner looks for the client's handles, and such a file is written where it stands.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_a_file_that_the_client_has_open_is_written_where_it_stands`.

**Cost.** As in a serial run, a failure in the middle of that copy damages the file.
