"""A netCDF file whose lazy variables are strings is written, and then undone when the script ends.

Another way into T2: the data set is lazy, but xarray loads object strings while it encodes, so no
store claims the skeleton. With --control the variable holds numbers.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import os
import tempfile

import dask.array as da
import numpy as np
import xarray as xr
from kit import program

from tidegraph import Client


def check():
    if "--write" in sys.argv:
        values = np.array([1.0, 2.0]) if CONTROL else np.array(["Oslo", "Bergen"], object)
        with Client(n_workers=1, dashboard_address=None):
            data = xr.Dataset({"name": ("x", da.from_array(values, chunks=1))})
            data.to_netcdf(sys.argv[-1], compute=False).compute()
        return []
    with tempfile.TemporaryDirectory() as top:
        path, control = f"{top}/out.nc", ["--control"] * CONTROL
        if program(__file__, *control, "--write", path, seconds=60)[0] != 0:
            raise RuntimeError("the writer failed")
        return [] if os.path.exists(path) else [f"the folder holds only {os.listdir(top)}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
