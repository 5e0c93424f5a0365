# T167: a half file is skipped after a failed open

**Found by** an independent tester.

**How it showed.** A task tested for its output with `try: open(out)`, and made it on `FileNotFoundError`, through SQLite. Its worker was killed midway, and the next run counted 5 rows, not 10. So it did for Python's `open` in a forked child, `io.FileIO`, and a `ParquetWriter` on a stream or a `SubTreeFileSystem` of Arrow's. With `exists`, each raises `UnfinishedFile`. It breaks B1 and W8: a lost run's file ends complete, or the graph fails and names it. T116 covers only a task that never tested the path. af1c33f2 has it too.

**Cause.** `system_uses` reports `Use.MISS` for `stat` and `access`. `_Open` in `file_uses.py` reports none when a read finds no file, so no guess is made.

**Fix.** If the task's own read finds no file, directly or through NumPy, pandas, xarray, h5py or netCDF4, that path becomes a guess once the run is [sighted](bug-t116-unseen-writers.md) writing it. What that misses is part of T116.
Guessing at once, as for `exists`, came first. An independent tester showed that it refused an optional input which the script had written meanwhile.

**Test.** `tests/bugs/writers/half_database_is_skipped_after_a_failed_open.py`.
