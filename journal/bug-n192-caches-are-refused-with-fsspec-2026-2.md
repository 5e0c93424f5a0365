# N192: caches are refused with fsspec 2026.2

**Found by** an independent tester.

**How it showed.** With fsspec 2026.2.0, `dd.read_csv('simplecache::file://...')` raised that the safeguard on `WholeFileCacheFileSystem._cat_file` is not reached. The changelog names only 2025.12 and older. Releases between that and 2026.9 were not tried.

**Cause.** The registry wants `_cat_file` and `_cat_ranges` on that class before any cache is made. This release has them only on `SimpleCacheFileSystem`, and only asynchronous reads call them.

**In 2cd11efb.** It read all the rows.

**Fix.** It is open. Those two could be hooked where the release has them. The test imitates the release by removing them.

**Test.** `test_a_cache_is_read_with_an_fsspec_that_has_fewer_methods`, in `tests/bugs/test_lasting_folder.py`.
