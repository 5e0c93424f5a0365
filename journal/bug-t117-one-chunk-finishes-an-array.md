# T117: one chunk finished a lost run's Zarr array

**Found** by the audit of af1c33f2. A rerun skipped its half-written array, set one value in it, and succeeded.

**Cause.** Any write to the array settled its record.

**Fix.** The rerun must create it afresh, write every chunk, or write all those that were missing.

**Test.** `test_one_chunk_does_not_finish_an_array`. It is in `tests/faults/test_left_files.py`.

**Cost.** A rerun that reopens its array, and rightly fills only part of it, fails and names it.
