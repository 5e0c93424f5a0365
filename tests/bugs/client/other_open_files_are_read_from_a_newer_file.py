"""A dataset opened through fsspec, or a netCDF file through rioxarray, is read from the file that replaced it.

With --control the file is not replaced.
"""

import os
import sys

from kit import CONTROL, main_with_exit_hooks

import tempfile
import warnings

import dask
import fsspec
import numpy as np
import rioxarray
import xarray as xr

from tidegraph import Client

OPENERS = {
    "fsspec": lambda path: xr.open_dataset(fsspec.open(path).open(), chunks={}, engine="h5netcdf"),
    "rioxarray": lambda path: rioxarray.open_rasterio(path, chunks=True),
}


def total(opener):
    data = xr.Dataset({name: (("y", "x"), np.ones((2, 2), "f4")) for name in "ab"}, {"y": [0.0, 1], "x": [0.0, 1]})
    with tempfile.TemporaryDirectory() as top:
        data.to_netcdf(path := f"{top}/a.nc")
        opened = opener(path)
        if not CONTROL:
            (data * 2).to_netcdf(f"{path}.new")
            os.replace(f"{path}.new", path)
        return opened.a.sum().compute().item()


def check():
    warnings.simplefilter("ignore")
    with dask.config.set(scheduler="sync"):
        serial = {name: total(opener) for name, opener in OPENERS.items()}
    with Client(n_workers=1, dashboard_address=None):
        got = {name: total(opener) for name, opener in OPENERS.items()}
    return [f"{name}: {got[name]}, serially {serial[name]}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
