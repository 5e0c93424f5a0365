"""A graph that writes one region of a Zarr array reads another that is still being written.

A script submits the write of year one, and then saves year two, which it makes from year one. That
must wait for the earlier write of what it reads. It does not, and stores fill values with no error.
The control saves year two in another store, and so waits.
"""

import os
import time

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, say
from kit.writers import Cluster, main


def slowly(block):
    time.sleep(8)
    return block


def check(folder):
    store, other = (os.path.join(folder, name) for name in ("years.zarr", "other.zarr"))
    target = other if CONTROL else store
    with Cluster(folder) as cluster, cluster.client() as client:
        for path in (store, other):
            xr.Dataset({"v": ("t", da.zeros(8, chunks=4))}).to_zarr(path, compute=False)
        values = da.arange(1.0, 5.0, chunks=4).map_blocks(slowly, meta=np.empty(0))
        first = xr.Dataset({"v": ("t", values)})
        job = client.submit(first.to_zarr(store, region={"t": slice(0, 4)}, compute=False))
        second = xr.open_zarr(store).isel(t=slice(0, 4)) * 2
        second.to_zarr(target, region={"t": slice(4, 8)})
        job.result(timeout=60)
        found = xr.open_zarr(target, chunks=None).v.values[4:].tolist()
    say("year two:", found)
    return found != [2, 4, 6, 8] and f"year two is {found}, not [2, 4, 6, 8]"


main(check)
