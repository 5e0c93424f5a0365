# T166: an empty raster is taken for a result

**Found by** an independent tester.

**How it showed.** A task tested its output with `exists`, and wrote two compressed bands of 36 MB through `rasterio.open(out, "w")`. Its worker was killed after the first. GDAL had written nothing yet, so the next run skipped a file of 0 bytes, and the call returned. A new SQLite database and a forked child's buffered file did the same. It breaks B1 and W8: a lost run's file ends complete, or the graph fails and names it. T116's advice, to test with `exists`, was followed. af1c33f2 has it too.

**Cause.** `half_files.is_left` takes an empty file of a `POSSIBLE` guess for "a mere sign", and `file_uses` has no hook on `rasterio.open`. With a tiled raster written by windows, which has bytes by then, the next run raises as it should.

**Fix.** An empty file is no mere sign if the run that missed it has opened it for writing. `rasterio.open` and `sqlite3.connect` say so at once. Any other writer is [sighted](bug-t116-unseen-writers.md) within about 0.1 s, and what that misses is part of T116.
Counting every empty file would refuse a task that had only looked for another's mark.

**Cost.** A run that has missed a path has a thread that looks at its open files, with at most 1% of a core.

**Test.** `tests/bugs/writers/empty_raster_is_taken_for_a_result.py`.
