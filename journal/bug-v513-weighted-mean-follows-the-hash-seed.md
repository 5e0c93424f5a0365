# V513: weighted mean follows the hash seed

**Found by:** An independent tester.

**How it showed.** An area-weighted mean (`weighted(...).mean(("lat", "lon"))`, `xr.dot`, `da.einsum`) has other last digits than the serial run's, on about half of all nights, with no fault.

**Cause.** Dask's `einsum` orders its summed axes by a set, in the script's process, whose hash seed is random.

**Fix.** From Tidegraph's import on, `einsum` builds its two sets of letters from a subclass of `str` that hashes as with seed 0. `_imp.source_hash` is that very function, with a secret of our choice. Those letters never enter a graph, where they would differ from their equals. To sort the axes would be simpler, but is not the serial run's order.

**Cost.** None. A graph that is built before Tidegraph is imported still follows the script's seed.

**Test.** `tests/client/test_einsum_order.py`.

**Script.** `tests/bugs/found_in_0_4/clients/weighted_mean_follows_the_scripts_hash_seed.py`, run by hand.
