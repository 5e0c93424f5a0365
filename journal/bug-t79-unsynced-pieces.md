# T79: a power cut failed a detached netCDF save

**Found by:** An independent tester.

**How it showed.** With `--checkpoint-dir`, the power was cut half way through a detached `to_netcdf`. The resumed job failed, saying that a chunk was damaged.

**Cause.** The fix of [T3](bug-t3-power-cut-loses-writes.md) missed the chunks that wait for a file's one writer. Their names lasted in a checkpoint, so they were not made again.

**Fix.** Each is synced before its rename, and its folder afterwards.

**Test.** `test_a_chunk_that_waits_for_its_files_one_writer_is_synced` in `tests/faults/test_lasting_writes.py`. The tester's script, which cuts the power of a real file system, failed before the fix and passes with it. It is not kept, since it races the job.

**Cost.** Two syncs for each chunk of a netCDF file, a raster, or a target that the client writes.
