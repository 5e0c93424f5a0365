# T15: a repeated `to_csv` undid a later task's change

**Found by:** An independent tester.

**How it showed.** After a death, some files lacked the footer that a later task had added.

**Cause.** The write returned its path, so it was done again when that was lost.

**Fix.** The write returns `None`, and another task gives the path. One that is fused with its reader leaves a digest in the fence: a repeat with the same bytes changes nothing, and one with others fails if the file has been changed. So does a local Zarr store with `return_stored`. On remote storage a fused write runs at most once, and such a store is still repeated.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_a_write_is_not_repeated_over_a_later_tasks_change`.

**Cost.** One more task for each CSV or JSON file. A death during a fused remote write fails the graph.
