# T158: a dropped file's half object is read

**Found by** an independent tester.

**How it showed.** A task caught an exception that dropped an unclosed `fs.open` file on S3, and was then cancelled. Half an object had replaced the old one, and a later task read it with no error.

**Cause.** fsspec's finalizer closes the file, which completes the upload. `store_uses._opens` marks an object as spoilt only if it is closed while an exception is handled, and by then none is.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/writers/dropped_files_half_object_is_read.py`.
