# V10: an annotation keeps slices from their loads

**Found by:** An independent tester.

**How it showed.** Under `dask.annotate`, sums had other last bits, and one field's mean read a whole variable.

**Cause.** Dask's optimiser loses annotations, so it was skipped, and with it culling and the merging of slices.

**Fix.** Annotated graphs of arrays are culled. Dask's optimiser is run beside ours, and each merge that it makes is copied, with the load's annotations (`graph/dask/slices.py`). The compiler of layers declines if an annotation lies between a load and its slice.

**Test.** `test_slices_are_merged_into_loads_just_where_dask_merges_them` and its neighbours. The fuzzer annotates.

**Cost.** An annotated graph with loads is optimised twice.
