"""The hidden copy of a replaced source has the file's own name, so rglob counts its old data too.

With --control the old dataset is closed, and not read again.
"""

import os
import sys

from kit import CONTROL, main_with_exit_hooks

import pathlib
import tempfile

import dask
import numpy as np
import xarray as xr

from tidegraph import Client


def answers():
    with tempfile.TemporaryDirectory() as top:
        path = f"{top}/rain.nc"
        xr.Dataset({"rain": ("x", np.ones(4))}).to_netcdf(path)
        old = xr.open_dataset(path, chunks={})
        (old * 2).to_netcdf(f"{path}.new")
        os.replace(f"{path}.new", path)
        if not CONTROL:
            old.rain.sum().compute()  # say, to log the old total
        old.close()
        files = sorted(pathlib.Path(top).rglob("*.nc"))  # any time later, while this process lives
        with xr.open_mfdataset(files, combine="nested", concat_dim="x") as every:
            return {"files": len(files), "total": every.rain.sum().compute().item()}


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=2, dashboard_address=None):
        got = answers()
    return [f"{name}: {got[name]!r}, serially {serial[name]!r}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
