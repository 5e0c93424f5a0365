"""`rio.to_raster(lock=...)` to a path that is a link destroys the other raster, which a serial run keeps.

GDAL removes the old name and makes a new file. So in a serial run, a `cp -al` snapshot of the old raster,
or the archived raster that `latest.tif` points to, is untouched. Tidegraph writes through both kinds of
link. The control uses a plain copy.
"""

import os
import shutil
import sys
import threading

import dask
import dask.array as da
import numpy as np
import rasterio
import rioxarray  # noqa: F401
import kit
from kit.writers import Cluster, main
import xarray as xr


def save(values, path):
    coords = {"y": np.arange(20.0)[::-1], "x": np.arange(30.0)}
    array = xr.DataArray(values, dims=("y", "x"), coords=coords).rio.write_crs(4326)
    array.rio.to_raster(path, lock=threading.Lock())


def spoilt(folder):
    os.mkdir(folder)
    for link in (os.link, os.symlink):
        archived, latest = (f"{folder}/{name}-{link.__name__}.tif" for name in ("archived", "latest"))
        save(np.ones((20, 30)), archived)
        (shutil.copy if kit.CONTROL else link)(archived, latest)
        save(da.full((20, 30), 2.0, chunks=10), latest)
        with rasterio.open(archived) as raster:
            if (raster.read() != 1).any():
                yield link.__name__


def check(folder):
    with dask.config.set(scheduler="synchronous"):
        if list(spoilt(f"{folder}/serial")):
            raise kit.HarnessError("a serial run does the same")
    with Cluster(folder, 2) as cluster, cluster.client():
        if kinds := list(spoilt(f"{folder}/here")):
            return f"the archived raster was overwritten through a {' and a '.join(kinds)}"


main(check)
