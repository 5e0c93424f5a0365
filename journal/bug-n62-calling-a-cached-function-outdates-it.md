# N62: calling a cached function, or reading a sparse matrix, makes a kept function raise

**Found by:** An independent tester.

**How it showed.** A scattered model called a function with `lru_cache(maxsize=1)`, whose entry had 3 MB. Once the analyst had called that with another argument, the model said that a global had changed. So it did after `max` of a large COO matrix.

**Cause.** A global that cannot be sent again raises if one of its arrays has gone ([N56](bug-n56-reading-outdates-a-global.md)). An eviction does that, and so does SciPy when it sorts a matrix and sums its duplicates.

**Fix.** Such a cached function is now sent without its values (`definitions.WithoutValues`). It computes whatever a serial run would compute, and raises only when it is asked for an entry that the analyst's has. Keeping the old copy would be wrong once what the function reads has changed, and a cleared cache that has filled again looks like an eviction.

**Still open** for those entries, for the matrix, and for a chunked `Dataset` that is loaded in place. Their arrays really have changed, in a way that the last bits of a sum can show, and look like any that were overwritten. Changed globals travel in each graph's preamble, which limits them to 2 MiB. The error names the task and the global.

**Test.** `test_a_large_cache_that_has_changed_refuses_only_what_it_holds`. `tests/bugs/client/calling_a_cached_function_outdates_it.py` is expected to fail for its matrix.

**Cost.** None that we know of.
