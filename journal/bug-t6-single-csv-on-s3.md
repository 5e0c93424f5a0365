# T6: a single CSV file on S3 lost its header and rows

**Found by:** An independent tester.

**How it showed.** `to_csv(single_file=True)` returned, if any task had listed the folder, with only its last rows.

**Cause.** s3fs answered from a worker's cached listing that the object to append to did not exist.

**Fix.** Each remote write drops its file system's listings before and after. In a graph with remote writes, so does each batch of tasks.

**Test.** In `tests/faults/test_remote_writers.py`: `test_an_append_does_not_trust_its_workers_listing`.

**Cost.** Folders are listed again.
