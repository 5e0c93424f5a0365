# V516: some readers do not wait for a write

**Found by:** An independent tester.

**How it showed.** While the script's own job rewrites a file, `pq.read_metadata`, `pq.read_schema`, `np.memmap`, `np.fromfile` and a frame computed with `scheduler="threads"` give the old one, though `pd.read_parquet` waits.

**Cause.** Those readers are missing from `file_savers._hooks`.

**Fix.** Those readers wait, and so do `ParquetDataset`, `np.fromregex` and four more of pandas'. A graph on one of Dask's local schedulers is searched as the cluster's are.

`np.fromfile` is compiled, so it cannot be diverted in place, and gets a wrapper under its name. An earlier reference to it could then not be pickled, so the original stays in its compiled module and takes that module's name. An audit hook would see its `open`, but can never be removed from the analyst's process.

**Cost.** None unless the process has a write under way.

**Tests.** `test_these_readers_wait_for_the_scripts_write` and the one after it, in `tests/faults/test_ended_writes.py`.
