# T12: a fenced Parquet graph made its staging folder again

**Found by:** An independent tester.

**How it showed.** A killed client's `to_parquet(write_metadata_file=True)` overwrote the rerun's files.

**Cause.** A staged task that returns a summary may run after the commit has removed its folder, so it made the folder if it was missing.

**Fix.** Such a run now writes to a private temporary folder, and lists nothing.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_a_staged_write_does_not_make_its_folder_again`.

**Cost.** None.
