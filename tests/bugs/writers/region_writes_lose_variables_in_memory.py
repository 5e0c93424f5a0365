"""Calls of ``to_zarr(region=...)`` that run together undo each other's variables in memory.

Each region has a lazy field, and a small count along time that is in memory and has one chunk. The
client writes the count with no turn, so each call puts back its own stale copy of that chunk. All
the calls return. In the control the count is lazy too, so that graphs write it in turn.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, say
from kit.writers import Cluster, main

DAYS, STEP, ROUNDS = 32, 2, 3


def days(start, stop):
    field = da.ones((stop - start, 3), chunks=(STEP, 3))
    return xr.Dataset({"field": (("t", "x"), field), "n": ("t", np.arange(start, stop) + 1)})


def lost_counts(store):
    def save(start):
        data = days(start, start + STEP)
        data = data.chunk(t=STEP) if CONTROL else data
        data.to_zarr(store, region={"t": slice(start, start + STEP)}, safe_chunks=not CONTROL)

    xr.zeros_like(days(0, DAYS)).to_zarr(store, compute=False)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(save, range(0, DAYS, STEP)))
    found = xr.open_zarr(store, chunks=None).n.values
    say(found.tolist())
    return np.count_nonzero(found != np.arange(DAYS) + 1)


def check(folder):
    with Cluster(folder) as cluster, cluster.client():
        for number in range(ROUNDS):
            if lost := lost_counts(os.path.join(folder, f"{number}.zarr")):
                return f"{lost} of {DAYS} counts are lost, though every call returned"
    return None


main(check)
