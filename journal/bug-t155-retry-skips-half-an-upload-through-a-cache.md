# T155: a retry skips half an upload made through a cache

**Found by** an independent tester. af1c33f2 has it too.

**How it shows.** A task raises inside `fsspec.open("simplecache::s3://...", "wb")`, which uploads what it had written. Its retry skips the object that exists, and succeeds. Without the cache, the retry raises `UnfinishedFile`.

**Cause.** From reading: `store_uses._report_remote` ignores a file system with `local_file`, which fsspec's whole-file caches set, so the write gets no record.

**Fix.** A cache is judged by the file system behind it. Such a write now costs what any other record does.

**`open_files`** has a cache make its files without `open`, and send them before it closes them. They now follow [T158's rule](bug-t158-dropped-files-half-object-is-read.md): `test_a_retry_does_not_skip_half_of_what_open_files_sent`. Reading by that way met no record either, and does now.

**Test.** `tests/bugs/writers/retry_skips_half_an_upload_through_a_cache.py`.
