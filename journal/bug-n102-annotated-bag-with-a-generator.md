# N102: an annotated bag cannot use a generator

**Found by** an independent tester. Under `dask.annotate(retries=2)`, `bag.map_partitions(generator_function).sum()` failed with "cannot pickle generator".

**Cause.** Dask's fusion of tasks drops annotations, so it is left out for annotated graphs. The generator is then a value of its own.

**Fix.** **Open.** No fix has been tried.

**Cost.** None.

**Test.** `tests/bugs/core/annotated_bag_with_a_generator_fails.py` is expected to fail.
