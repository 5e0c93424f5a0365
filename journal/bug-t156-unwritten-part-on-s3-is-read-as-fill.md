# T156: the unwritten part of a half remote array is read as fill

**Found by** an independent tester. af1c33f2 has it too.

**How it shows.** A task is cancelled after writing two of four chunks to S3. `da.from_zarr(url)[2:]` then gives zeros, with no error. A read that includes a written chunk is refused, and so is the same read of a local array.

**Cause.** From reading: `store_uses._gets` reports only a key that exists. A task that is given an open array, and reads only absent chunks, meets no record.

**Fix.** A read of a remote key meets the record, whether or not the key exists. So a task that writes only part of a missing chunk is refused too.

**Test.** `tests/bugs/writers/unwritten_part_on_s3_is_read_as_fill.py`.
