"""``open_dataset(store).to_zarr(extract)`` does not wait for the job that writes its source.

A process's readers wait for its earlier writes, but not while it is inside ``to_zarr``.
So a dataset that was opened without Dask is saved as fill values. The control loads it first.
"""

import os
import time

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL
from kit.writers import Cluster, main


def slowly(block):
    time.sleep(8)
    return block


def check(folder):
    store, extract = (os.path.join(folder, name) for name in ("all.zarr", "extract.zarr"))
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        values = da.arange(1.0, 5.0, chunks=4).map_blocks(slowly, meta=np.empty(0))
        job = client.submit(xr.Dataset({"v": ("t", values)}).to_zarr(store, compute=False))
        selection = xr.open_dataset(store, engine="zarr").isel(t=slice(0, 2))
        (selection.load() if CONTROL else selection).to_zarr(extract)
        job.result(timeout=60)
    found = xr.load_dataset(extract, engine="zarr").v.values.tolist()
    return found != [1, 2] and f"the extract has {found}, not [1, 2]"


main(check)
