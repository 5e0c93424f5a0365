# T60: a result that held a closed `ZipStore` emptied its archive

**Found by:** An independent tester.

**How it showed.** Tasks saved zipped stores, and returned what `to_zarr` gave. The graph succeeded, and every archive was empty.

**Cause.** Zarr opens such a store as it is unpickled, in the mode that it had.

**Fix.** A store that is not open is rebuilt without opening anything (`values/zip_stores.py`). If it is used it opens then, as in a serial run. It keeps its list of files: at first it did not, and an independent tester showed that its groups then had no members (`closed_zip_store_lists_nothing.py`).

**Test.** `tests/bugs/writers/closed_zip_store_is_emptied.py`.

**Cost.** None that we know of.
