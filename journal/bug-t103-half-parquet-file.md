# T103: pandas' half-written Parquet file was skipped

**Found** by an independent tester. A worker died in `frame.to_parquet(out)`, and the rerun skipped a file with no footer.

**Cause.** pandas opens the file with `pyarrow.OSFile`, which had no hook.

**Fix.** A subclass stands in for it, as for netCDF4's `Dataset`. The wider mistake was to rely on a list of writers: see [T116](bug-t116-unseen-writers.md).

**Test.** `writers/half_parquet_file_is_taken_for_a_result.py`. Scripts are in `tests/bugs/`.

**Cost.** Each such file costs what any other does.
