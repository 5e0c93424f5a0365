"""With no fault, an at_most_once step starts twice in one call, if two outputs read it.

A marked download that is saved by one save_mfdataset, or by one compute of a netCDF and a Zarr
write, runs twice for each chunk. So does one under an array and a delayed, a from_map under two
CSV writes, and a bag's map under to_textfiles and a sum. This is not J415, where set_index makes two
computations: each case here is one call, and no error or warning says so.
Promise: P68. It is never started twice in one computation, even after Dask's optimising.
Cause: collections that were optimised apart each have a fused copy of the step. shared_marks joins
such copies only if they keep tuple keys, which blockwise layers, bags' chains and a from_map with
its columns projected do not.
Rule: keep a marked step from being fused or projected, or refuse a graph that has two copies.
Control: the marked step is persisted first.
"""

import sys

import kit

SCRIPT = """
import collections, os, uuid
import dask, dask.array as da, dask.bag as db, dask.dataframe as dd
import numpy as np, pandas as pd, xarray as xr

script = os.getpid()

def note(number):
    assert os.getpid() != script
    open(f"{folder}/{number}-{uuid.uuid4().hex}.start", "w").close()

@tidegraph.at_most_once
def order(block):
    note(np.ravel(block)[0])
    return block

@tidegraph.at_most_once
def load(number, columns=None):
    note(number)
    return pd.DataFrame({"tas": [number], "pr": 1})[columns or ["tas", "pr"]]

def array():
    return da.arange(8, chunks=4).map_blocks(order, meta=np.empty(0, int))

def data(values):
    return xr.Dataset({"tas": ("time", values)})

CASES = {
    "save_mfdataset": (array, lambda x: xr.save_mfdataset([data(x), data(x + 1)], ["1.nc", "2.nc"])),
    "netcdf and zarr": (array, lambda x: dask.compute(
        data(x).to_netcdf("3.nc", compute=False), data(x).to_zarr("z", compute=False))),
    "array and delayed": (array, lambda x: dask.compute(x.sum(), dask.delayed(len)(x))),
    "two csv": (lambda: dd.from_map(load, [0, 4], meta={"tas": int, "pr": int}), lambda x: dask.compute(
        x.to_csv("all/*.csv", compute=False), x[["tas"]].to_csv("tas/*.csv", compute=False))),
    "bag": (lambda: db.from_sequence([0, 4], 2).map(order), lambda x: dask.compute(
        x.map(str).to_textfiles("text/*", compute=False), x.sum())),
}

def starts(make, use):
    use(make().persist() if CONTROL else make())
    return sorted(collections.Counter(x.partition("-")[0] for x in os.listdir(folder)).values())

for folder, case in CASES.items():
    os.mkdir(folder)
    say(folder, starts, *case)
"""

came = kit.shown({}, SCRIPT, "cluster", workers=2)
for label, starts in came.items():
    print(f"{label}: starts of each chunk {starts}")
twice = [x for x in came.values() if x.startswith("[") and x != "[1, 1]"]
unclear = [x for x in came.values() if x.startswith("raised") and not kit.refused(x)]
print("BUG" if twice else "could not tell" if unclear else "ok")
sys.exit(1 if twice else 2 if unclear else 0)
