# T158: a dropped file's half object is read

**Found by** an independent tester.

**How it showed.** A task caught an exception that dropped an unclosed `fs.open` file on S3, and was then cancelled. Half an object had replaced the old one, and a later task read it with no error.

**Cause.** fsspec's finalizer closes the file, which completes the upload. `store_uses._opens` marks an object as spoilt only if it is closed while an exception is handled, and by then none is.

**Fix.** An upload is whole only if its task closes it with no exception passing (`executor/uploads.py`). Any other ending is reported before anything is sent, and the object counts as half written until its run returns.

**Cost.** `fs.open(url, "wb").write(data)` ends in the same way, so that object is refused if its run is then lost, cancelled or retried. Python hides an exception from the finalisers that it sets off.

**Test.** `tests/bugs/writers/dropped_files_half_object_is_read.py`, and `test_a_dropped_upload_is_half_written_until_its_run_returns`.
