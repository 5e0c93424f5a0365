# V513: weighted mean follows the hash seed

**Found by:** An independent tester.

**How it showed.** An area-weighted mean (`weighted(...).mean(("lat", "lon"))`, `xr.dot`, `da.einsum`) has other last digits than the serial run's, on about half of all nights, with no fault.

**Cause.** Dask's `einsum` orders its summed axes by a set, in the script's process, whose hash seed is random.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/weighted_mean_follows_the_scripts_hash_seed.py`, run by hand.
