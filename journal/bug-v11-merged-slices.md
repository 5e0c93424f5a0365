# V11: a large graph merges slices that Dask does not

**Found by:** An independent tester.

**How it showed.** Past 1,000 tasks, the anomaly of a region had other last bits.

**Cause.** Dask fuses nothing with a task that it first meets as the end of another chain, which can befall a slice with two readers. The compiler of layers always merged it.

**Fix.** That compiler declines unless Dask would merge the pair in any order of visiting.

**Test.** `test_slices_are_merged_into_loads_just_where_dask_merges_them`. The fuzzer runs every line of arrays through layers too.

**Cost.** A large graph with such a slice goes through Dask's optimiser, which is about ten times slower.
