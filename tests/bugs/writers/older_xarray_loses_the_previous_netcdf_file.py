"""With xarray 2025.4, a failed ``to_netcdf`` leaves a readable file of NaN in place of the old one.

That release has its savers in ``xarray.backends.api``, where they are not wrapped. Run this with it
if you can. A newer release is given the same layout first. The control leaves that step out, so it
needs a newer release.
"""

import os
import tempfile
import types

import kit
import numpy as np
import xarray as xr
from xarray.backends import api

from tidegraph import Client, TaskError


def lay_out_as_before():
    from xarray.backends import writers

    new = writers.to_netcdf
    api.to_netcdf = types.FunctionType(new.__code__, new.__globals__, None, new.__defaults__)
    api.to_netcdf.__kwdefaults__ = new.__kwdefaults__
    del writers.to_netcdf
    xr.Dataset.to_netcdf = lambda *args, **named: api.to_netcdf(*args, **named)
    xr.DataArray.to_netcdf = lambda own, *args, **named: api.to_netcdf(own.to_dataset(), *args, **named)
    xr.__version__ = "2025.4.0"


def scale(block):
    if block[0] > 4:
        raise ValueError("a bad input")
    return block * 10


def check():
    if not (kit.CONTROL or hasattr(api, "to_netcdf")):
        lay_out_as_before()
    old = xr.Dataset({"a": ("t", np.arange(1.0, 9))})
    with (
        tempfile.TemporaryDirectory() as folder,
        Client(workers=1, dashboard_address=None, progress=False),
    ):
        old.to_netcdf(path := f"{folder}/a.nc")
        new = xr.Dataset({"a": ("t", old.a.chunk(t=2).data.map_blocks(scale, meta=np.empty(0)))})
        try:
            new.to_netcdf(path)
        except TaskError:
            pass
        else:
            raise kit.HarnessError("the save did not fail")
        if not os.path.exists(path):
            return "the previous file has gone"
        left = xr.load_dataset(path)
        return not left.equals(old) and f"the file now holds {left.a.values}"


if __name__ == "__main__":
    kit.main_with_exit_hooks(check)
