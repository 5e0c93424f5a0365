# V125: an earlier release's unfinished append is read as fill values

**Found by:** An independent tester.

**How it showed.** A lazy append to Zarr failed on a cluster of af1c33f2, which was then upgraded. Tasks of the new release read `[1, 1, 1, 1, nan, nan, nan, nan]`, with no error. It takes only a failed append with `compute=False` that nobody has repeated.

**Promise.** B1, and that a read of an append's unfilled part raises.

**Cause.** af1c33f2 kept the record only in one array's folder, here `time`. `unfilled.may_have_records` and `append_records.of_array` look only in the folder of the array that is read, for a copy which that release never made.

**In af1c33f2.** It reads fill values too. The fix for that missed the stores which it has left.

**Fix.** A reader also looks in the other arrays of its group, once in each process, since no release makes such a record any more. On a local disk that costs one more `stat` for each read. In a bucket it takes a listing for each array, so it is done only when a read meets a step that is all fill values.
Copying the old records at the upgrade was no option: the scheduler does not know the stores.

**Test.** `tests/bugs/operating/earlier_releases_unfinished_append_is_read.py`. It runs one release, and leaves the files as af1c33f2 did. `tests/client/test_zarr_appends.py` does so for both formats of Zarr, on a disk and in a bucket.
