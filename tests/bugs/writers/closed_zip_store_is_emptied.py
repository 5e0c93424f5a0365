"""A task that saves a zipped Zarr store and returns what ``to_zarr`` gave has its archive emptied.

That result holds the closed ``ZipStore``, whose mode is ``w``. Whichever process decodes it opens
the archive again in that mode. The graph succeeds, and every archive is empty. No fault is needed.
``--control`` runs the same graph serially.
"""

import gc
import os

import dask
import numpy as np
import xarray as xr
import zarr
from kit import CONTROL
from kit.writers import Cluster, main
from zarr.storage import ZipStore


def save_dataset(path):
    with ZipStore(path, mode="w") as store:
        return xr.Dataset({"t": ("x", np.arange(10.0))}).to_zarr(store)


def save_array(path):
    with ZipStore(path, mode="w") as store:
        return zarr.open_group(store, mode="w").create_array("t", data=np.arange(10.0))


def check(folder):
    wrong = []
    serial = {"scheduler": "sync"} if CONTROL else {}
    with Cluster(folder) as cluster, cluster.client():
        for save in (save_dataset, save_array):
            paths = [os.path.join(folder, f"{save.__name__}-{year}.zip") for year in range(2)]
            dask.compute([dask.delayed(save)(path) for path in paths], **serial)
            gc.collect()
            for path in paths:
                try:
                    assert zarr.open_group(ZipStore(path), mode="r")["t"][:].sum() == 45
                except Exception:
                    wrong.append(f"{os.path.basename(path)} has {os.path.getsize(path)} bytes")
    return "; ".join(wrong)


main(check)
