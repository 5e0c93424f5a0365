# V113: Zarr 2 reads what is missing as fill values

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** With Zarr 2.18.7 and xarray 2025.4.0, a store that workers could not see, since it had been moved, read as all NaN. A failed append kept its new length, and tasks read its unfilled part as NaN. Neither read raised. With Zarr 3.1.6 and xarray 2026.9, the first raises and the second is undone.

**Promise.** A14: an unseen Zarr array is an error, never fill values. Also "Appends to Zarr" in `docs/guarantees.md`. Nothing excludes Zarr 2, and `graph/recipes/settings.py` provides for it.

**Cause.** The hooks of `absent_arrays`, `unfilled`, `own_writes` and `zarr_fences` all name Zarr 3's classes, and are passed over in silence. So writes have no fences either, which was not tried. T164 may have a part in the append.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/writers/zarr_2_reads_what_is_missing_as_fill_values.py`. It needs Zarr 2, and is skipped without that.
