# J521: at most once step starts twice

**Found by:** An independent tester.

**How it showed.** With no fault, an `at_most_once` step starts twice in one call if two outputs read it: `save_mfdataset`, a netCDF and a Zarr write in one `compute`, an array and a `delayed`, two CSV writes of a `from_map`, a bag's text files and its sum.

**Cause.** Not J415, which is two computations. `shared_marks` misses copies in blockwise layers, bags and projected loads.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/at_most_once_step_with_two_readers_starts_twice.py`, run by hand.
