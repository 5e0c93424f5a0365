# T41: fsspec's caches lost rows, and gave old files

**Found by:** An independent tester.

**How it showed.** Through `simplecache::s3://`, a single CSV file lacked partitions, and a read after a write mixed old and new.

**Cause.** Each executor has a cache of its own. An append added to its old copy, and sent all of that.

**Fix.** A run drops its copy before it writes. A cache travels with the paths that its client has written through any, and drops older copies of them. An executor's temporary cache drops all its copies then. A named one knows files only, and not the chunks of a Zarr array.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_cache_has_no_old_copy_after_a_write_through_it`, and `tests/bugs/client/simplecache_loses_rows_and_reads_old_files.py`.

**Cost.** Files are fetched again after a write through a cache.
