# T52: writers on fsspec's `zip` file system destroyed the archive

**Found by:** An independent tester.

**How it showed.** `to_csv` and `to_parquet` returned and had added nothing. An archive that was being added to lost its old members too.

**Cause.** It was taken for remote storage. Each executor's copy opened the archive again to write, and none was closed in turn.

**Fix.** Such a file system is never pickled while it is open to write, whichever task holds it. The graph is refused, as for `memory://`.

**Test.** `tests/bugs/writers/writers_destroy_a_zip_archive.py`.

**Cost.** The refusal. Zarr's own `ZipStore` and `compression="zip"` work as before.
