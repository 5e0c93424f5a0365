# T57: a version of an S3 object was read as the latest

**Found by:** An independent tester.

**How it showed.** A netCDF file that was opened with `version_id=` gave a later release's numbers.

**Cause.** An open `S3File` pickles as its path. It loses its version, and also the ETag by which it notices that its object has been replaced.

**Fix.** Both travel with it.

**Test.** `tests/bugs/writers/pinned_s3_version_is_read_as_the_latest.py`, and `test_an_open_object_that_has_been_replaced_is_not_read_in_its_place` in `tests/faults/test_remote_writers.py`.

**Cost.** A task that reads an open object which has since been replaced raises, as the client's own handle does once it must fetch.
