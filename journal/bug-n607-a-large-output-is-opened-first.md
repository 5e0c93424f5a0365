# N607: overwriting a large netCDF file fails after a death

**Found by** an independent tester.

**How it showed.** `to_netcdf` over a file of 8 MB raised `UnfinishedFile`. That came with the fix of T401.

**Cause.** The library opens the old file before it empties it, which counted as reading it.

**Fix.** Partial. HDF5's and netCDF's opens fail, and are excused if the file is emptied next. A lone open for reading is not, since a task that starts afresh when it cannot read would then be wrong.

**Cost.** None.

**Test.** `test_so_is_one_that_hdf5_tries_to_open_first` in `tests/faults/test_repeating.py`. `test_a_program_may_look_at_a_large_output_that_it_replaces` is expected to fail.
