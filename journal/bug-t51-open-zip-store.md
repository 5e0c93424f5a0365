# T51: a `ZipStore` that was open to write read as zeros

**Found by:** A developer, while testing [T49](bug-t49-unsynced-icechunk-and-archives.md).

**How it showed.** An array was stored in an archive, and summed to 0 before that was closed. A serial run gave its values.

**Cause.** Zarr pickles such a store as its path and mode. An archive gets its list of files only as it closes, so a worker found none. In mode `w` it also emptied the file.

**Fix.** It is sent with its list, and the copy is read-only (`values/zip_stores.py`).

Dask itself unpickles an array to name it. So with mode `w`, `from_zarr` and a lazy `to_zarr` spoil the archive on every scheduler, with no client open. That is Zarr's to mend; mode `a` works.

**Test.** `test_a_zip_store_is_read_while_it_is_open_to_write` in `tests/client/test_zarr_sources.py`.

**Cost.** The list travels with the store. A task that writes to such a copy raises.
