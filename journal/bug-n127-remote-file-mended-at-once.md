# N127: a remote half file that a script rewrites at once is refused

**Found** in fixing [T149](bug-t149-retries-read-a-half-array-on-s3.md), of which it is the price.

**How it shows.** A task is cancelled as it writes an array to S3, and the script writes it afresh. Tasks that read it raise `UnfinishedFile` until it is written once more, or [vouched for](bug-n130-mended-array-with-an-empty-chunk-is-refused.md). Before, only the first did.

**Cause.** A dead run cannot say how it left a remote file, and only a task that meets it has the credentials to look. By then it has been mended, and only its dates could say so. Those are on the storage's clock, so two minutes are allowed.

**Still open.** Counting chunks would not do: all may be there, and each half written. Noting the metadata's version as the array is made would not either, since its writer may go on to set attributes.

**Test.** `test_what_a_script_writes_again_at_once_is_read` is expected to fail.
