# T164: with an older xarray, a failed save loses the previous file

**Found by** an independent tester. af1c33f2 has it too.

**How it showed.** With xarray 2025.4.0, a `to_netcdf` over an existing file failed in one task. The old data was gone, and the path held a readable file of only NaN. A failed `mode="a"` left a variable of NaN. With xarray 2026.9 the old file stays.

**Promise.** D8: the path holds the complete new file or the old one, whatever fails. Neither `pyproject.toml` nor the documents name an oldest xarray, and 2025.4 is as old as the oldest Dask that is allowed.

**Cause.** `client/file_savers.py` wraps `to_netcdf`, `save_mfdataset` and `to_zarr` in `xarray.backends.writers`. That release has them in `xarray.backends.api`, and has no `delayed_close_after_writes`. `Hooks` passes over a missing name in silence. So `to_zarr` goes unwrapped too.

**Fix.** The savers are wrapped in their older modules too. A lazy append's last task is now added by the wrapper of `to_zarr`, which needs no `delayed_close_after_writes`. An append raises if xarray lacks the method through which it is watched, and names 2025.4.

**Cost.** Appends with such an older xarray are refused. None older than 2025.4 was tried.

**Test.** `tests/bugs/writers/older_xarray_loses_the_previous_netcdf_file.py`. It shows with the real 2025.4.0. Given a newer xarray, it first moves `to_netcdf` to its old place.
