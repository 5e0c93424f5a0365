# V516: some readers do not wait for a write

**Found by:** An independent tester.

**How it showed.** While the script's own job rewrites a file, `pq.read_metadata`, `pq.read_schema`, `np.memmap`, `np.fromfile` and a frame computed with `scheduler="threads"` give the old one, though `pd.read_parquet` waits.

**Cause.** Those readers are missing from `file_savers._hooks`.

**Fix.** Those readers wait, and so do `ParquetDataset`, `np.fromregex` and four more of pandas'. A graph on one of Dask's local schedulers is searched as the cluster's are.

**Still open** for `np.fromfile`. It is compiled, so it cannot be diverted in place, and a wrapper under its name would keep any earlier reference to it from being pickled. It opens its file through `io.open`, of which the same is true. An audit hook would see that, but can never be removed from the analyst's process.

**Cost.** None unless the process has a write under way.

**Test.** `test_these_readers_wait_for_the_scripts_write` in `tests/faults/test_ended_writes.py`. The script for the rest is run by hand: `tests/bugs/found_in_0_4/clients/some_readers_do_not_wait_for_the_scripts_write.py`.
