# V516: some readers do not wait for a write

**Found by:** An independent tester.

**How it showed.** While the script's own job rewrites a file, `pq.read_metadata`, `pq.read_schema`, `np.memmap`, `np.fromfile` and a frame computed with `scheduler="threads"` give the old one, though `pd.read_parquet` waits.

**Cause.** Those readers are missing from `file_savers._hooks`.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/some_readers_do_not_wait_for_the_scripts_write.py`, run by hand.
