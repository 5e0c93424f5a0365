# V113: Zarr 2 reads what is missing as fill values

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** With Zarr 2.18.7 and xarray 2025.4.0, a store that workers could not see, since it had been moved, read as all NaN. A failed append kept its new length, and tasks read its unfilled part as NaN. Neither read raised. With Zarr 3.1.6 and xarray 2026.9, the first raises and the second is undone.

**Promise.** A14: an unseen Zarr array is an error, never fill values. Also "Appends to Zarr" in `docs/guarantees.md`. Nothing excludes Zarr 2, and `graph/recipes/settings.py` provides for it.

**Cause.** The hooks of `absent_arrays`, `unfilled`, `own_writes` and `zarr_fences` all name Zarr 3's classes, and are passed over in silence. So writes have no fences either, which was not tried. T164 may have a part in the append.

**Fix.** Each read in a task is checked (`writes/older_zarr.py`). It raises if the array is out of sight, or has the record of an unfinished append. Dask's stores to Zarr 2 are refused before anything is emptied, and the error names Zarr 3. Fences and records for a second family of stores would have doubled that code, and CI has no Zarr 2 to keep it right.

**Cost.** A program that saves lazy data with Zarr 2 must upgrade it. Each read asks the store two more questions. The script's own reads and saves from memory are left to Zarr.

**Test.** `tests/bugs/writers/zarr_2_reads_what_is_missing_as_fill_values.py`. It needs Zarr 2, and is skipped without that.
