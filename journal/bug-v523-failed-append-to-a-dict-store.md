# V523: failed append to a dict store

**Found by:** An independent tester.

**How it showed.** A failed append to a Zarr store that is a `dict` is not undone, and its steps read as NaN with no error.

**Cause.** `file_savers._to_zarr` returns early for a dict.

**Fix.** That append is watched too, though it needs no turn.

**Cost.** None.

**Test.** `tests/bugs/found_in_0_4/clients/failed_append_to_a_dict_store_is_not_undone.py`.
