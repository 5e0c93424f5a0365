"""Two uses of Zarr that work serially and at b0425c1 now fail, loudly.

1. A sparse store whose arrays' metadata is only in its consolidated file. `absent_arrays` allows that
   for format 2 on remote storage, but not in a local folder, nor for format 3.
2. One task makes a `memory://` array and the next fills it: it arrives read-only.
The control keeps the metadata, and uses a `MemoryStore`.
"""

import os
import sys

import dask
import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr
import zarr


def consolidated(path, version):
    xr.Dataset({"v": ("x", [np.nan, np.nan, 1, 2])}).chunk(2).to_zarr(path, zarr_format=version)
    if not kit.CONTROL:
        os.unlink(f"{path}/v/{'.zarray' if version == 2 else 'zarr.json'}")
    return float(xr.open_zarr(path, consolidated=True).v.sum())


def scratch(store):
    def fill(z):
        z[:] = 1
        return z[:].sum()

    return dask.delayed(fill)(dask.delayed(lambda: zarr.create_array(store(), shape=3, dtype="f8"))()).compute()


def check(folder):
    wrong, store = [], zarr.storage.MemoryStore if kit.CONTROL else lambda: "memory://scratch"
    with Cluster(folder, 1) as cluster, cluster.client():
        for use, *arguments in ((consolidated, f"{folder}/2", 2), (consolidated, f"{folder}/3", 3), (scratch, store)):
            try:
                if use(*arguments) != 3:
                    wrong.append(f"{use.__name__}: a wrong sum")
            except Exception as error:
                wrong.append(f"{use.__name__}: {str(error)[:160]}")
    return "\n".join(wrong)


main(check)
