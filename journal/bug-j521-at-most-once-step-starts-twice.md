# J521: at most once step starts twice

**Found by:** An independent tester.

**How it showed.** With no fault, an `at_most_once` step starts twice in one call if two outputs read it: `save_mfdataset`, a netCDF and a Zarr write in one `compute`, an array and a `delayed`, two CSV writes of a `from_map`, a bag's text files and its sum.

**Cause.** Not J415, which is two computations. `shared_marks` misses copies in blockwise layers, bags and projected loads.

**Fix.** While a client is open, Dask's optimisers are told to keep each marked layer and task, so it has one key for all its readers. Where Dask gives `delayed` a renamed copy of a collection's graph, a marked task's copy is an alias of it. A marked `from_map` loads all its columns. To refuse a graph with two copies is not possible, since one marked function may rightly be two steps.

Not covered: graphs that were optimised before a client was open, beyond what `shared_marks` recognises.

**Cost.** A marked step's value is stored, and not passed on within a fused task.

**Test.** `tests/bugs/found_in_0_4/clients/at_most_once_step_with_two_readers_starts_twice.py`.
