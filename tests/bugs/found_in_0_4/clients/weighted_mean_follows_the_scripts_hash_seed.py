"""An area-weighted mean has other digits than the serial run's, and others from night to night.

Promise: P1. The serial run has PYTHONHASHSEED=0, and a script need not set it.
Cause: Dask's einsum lays its summed axes out in the order of a set of letters. That set is made in
the script's process, whose seed is random, and only executors have seed 0. xarray's weighted and
dot over two or more dimensions build on it.
Rule: while a client is open, einsum orders those axes as seed 0 would.
Control: the script runs with PYTHONHASHSEED=0.
"""

import sys

import kit

SCRIPT = """
import dask, numpy as np, xarray as xr
if client is None:
    dask.config.set(scheduler="sync")
values = np.random.default_rng(0).normal(0, 5, (4, 18, 36)).astype("f4")
lat = np.linspace(-85, 85, 18, dtype="f4")
anomaly = xr.DataArray(values, {"lat": lat}, ("time", "lat", "lon")).chunk(time=2, lat=6, lon=9)
weights = np.cos(np.deg2rad(anomaly.lat))
say("weighted", lambda: anomaly.weighted(weights).mean(("lat", "lon")).values.tolist())
say("plain", lambda: anomaly.mean(("lat", "lon")).values.tolist())
"""

# An unset seed is a random one. Fixed ones make the verdict the same each time.
one_thread = {"OPENBLAS_NUM_THREADS": "1"}
expected = kit.shown({}, SCRIPT, "serial", variables=one_thread)
if any(x.startswith("raised") for x in expected.values()):
    print("could not tell:", expected)
    sys.exit(2)
print("serial ", expected["weighted"])
wrong = 0
for seed in "00" if kit.CONTROL else "1234":
    came = kit.shown({}, SCRIPT, "cluster", variables=one_thread | {"PYTHONHASHSEED": seed})
    print("seed", seed, "", came["weighted"], "" if came == expected else "WRONG")
    wrong += came != expected and not kit.refused(came["weighted"])
print("BUG" if wrong else "ok")
sys.exit(1 if wrong else 0)
