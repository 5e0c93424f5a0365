# T149: a task with retries reads a half-written array on S3

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** A cancelled run leaves a Zarr array half written on S3. A later task with `retries=1` sums its four ones to 2, and nobody sees an error. So does a colleague's, and so does a task that is submitted again after the error.

**Cause.** `BegunCore._resolve` counts a remote record as told once any run has raised for it, though that error was retried and never shown.

**Still open.** No fix has been tried.

**Test.** `tests/bugs/writers/retries_read_a_half_array_on_s3.py`.
