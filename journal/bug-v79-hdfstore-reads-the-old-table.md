# V79: `HDFStore` reads the old table

**Found by** an independent tester. It gave the old values while the process's own `to_hdf` was running.

**Cause.** Only pandas' `read_` functions waited.

**Fix.** PyTables' `open_file`, which they all use, waits too.

**Cost.** None, unless a write is under way.

**Test.** `tests/bugs/writers/hdfstore_reads_the_old_table.py`.
