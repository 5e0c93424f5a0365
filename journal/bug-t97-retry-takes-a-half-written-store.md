# T97: a retry took a store that Tidegraph had cut short for whole

**Found** by an independent tester. One task raised, its sibling was stopped as it wrote a Zarr array, and `job.retry()` skipped that array and summed fill values.

**Cause.** A failed job counted as having no next run, and the record of any file that could not be set aside was then dropped, with a line in the log.

**Fix.** No record ends for lack of a next run. The retry, or any other task that meets the array, fails and names it.

**Test.** `writers/retry_takes_a_half_written_store_for_whole.py`. Since that trigger can go away, `test_any_task_that_meets_a_left_file_fails_however_often` stops its run by cancelling. Scripts are in `tests/bugs/`, and tests in `tests/faults/test_left_files.py`.

**Cost.** A task that meets such a file fails until it is removed, restored, touched or written again.
