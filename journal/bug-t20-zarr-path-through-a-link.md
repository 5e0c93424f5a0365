# T20: a Zarr path with `link/..` wrote another store

**Found by:** An independent tester.

**How it showed.** The target stayed empty, and a store of the same name elsewhere was overwritten.

**Cause.** The fence used `abspath`, which cancels `link/..` as text.

**Fix.** Zarr's paths are made absolute and otherwise left for the system to follow. xarray and Iris do cancel it as text, so their files are now protected under that name.

**Test.** In `tests/client/test_zarr_sources.py`: `test_a_path_is_followed_through_a_link`.

**Cost.** None.
