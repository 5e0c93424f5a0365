# T5: the client read too little after a write to S3

**Found by:** An independent tester.

**How it showed.** Reads missed files and rows that had just been written, and an append destroyed them.

**Cause.** The planner's listing stayed in fsspec's cache, which only the writing process clears.

**Fix.** The planner leaves no listing behind. When a writing job ends, in whichever client sees that, every shared file system forgets its listings, and a caching one its copies of those files. An executor does the same for each new graph.

**Test.** In `tests/faults/test_remote_writers.py`: `test_the_client_sees_what_was_written` and the three after it.

**Cost.** Folders are listed again.
