# T149: a task with retries reads a half-written array on S3

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** A cancelled run leaves a Zarr array half written on S3. A later task with `retries=1` sums its four ones to 2, and nobody sees an error. So does a colleague's, and so does a task that is submitted again after the error.

**Cause.** `BegunCore._resolve` counts a remote record as told once any run has raised for it, though that error was retried and never shown.

**Fix.** No error ends a remote record any more. A task that meets one looks at the storage, with the file system that it was using (`executor/remote_files.py`), and the first such sight is kept. The record ends when:

- a task writes the file again or removes it, or it is found gone;
- a single object has changed since that sight;
- all of a store is newer than that sight, or its chunks have been added to or all rewritten, and none is missing;
- all of it was written over two minutes after its run ended, which allows for clocks.

On S3 and GCS, an upload that was never closed has changed nothing, so the old object is read with no error. A run tells the scheduler before an exception closes one.

**Cost.** A listing for each run that meets such a store. What a script rewrites within two minutes, before any task has met it, is refused until it is written once more. Where a task cannot look, as through `obstore` or with no leave to list, only a task's write or removal ends the record.

**Test.** `tests/bugs/writers/retries_read_a_half_array_on_s3.py`, and `tests/faults/test_remote_half_files.py`.
