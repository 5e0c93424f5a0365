# N102: an annotated bag cannot use a generator

**Found by** an independent tester. Under `dask.annotate(retries=2)`, `bag.map_partitions(generator_function).sum()` failed with "cannot pickle generator".

**Cause.** Dask's fusion of tasks drops annotations, so it is left out for annotated graphs. The generator is then a value of its own.

**Fix.** In such a graph, a bag's partition that is an iterator is drawn out, and travels as a list's iterator (`graph/dask/lazy_partitions.py`). Fusing the chains again would not serve where their annotations differ.

**Cost.** Such a partition is held whole, as the others of an annotated bag are.

**Tests.** `test_an_annotated_bags_partitions_may_be_generators`, and `tests/bugs/core/annotated_bag_with_a_generator_fails.py`.
