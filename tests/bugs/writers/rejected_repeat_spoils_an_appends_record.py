"""Once xarray has rejected a longer repeat of a failed append, every right repeat is refused.

The rejected call wrote nothing, but saved its own length in the append's record. The error then
advises a region that is past the arrays' end. With --control there is no rejected call.
"""

import os

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, within
from kit.writers import Cluster, main

from tidegraph import TaskError


def days(start, stop, chunks=2):
    values = da.arange(float(start), stop, chunks=chunks)
    return xr.Dataset({"v": ("t", values)}, {"t": np.arange(start, stop)})


def offline(block):
    raise OSError("the archive is offline")


def check(folder):
    with Cluster(folder, 1) as cluster, cluster.client():
        days(0, 4).to_zarr(store := os.path.join(folder, "days.zarr"))
        bad = days(4, 6)
        bad.v.data = bad.v.data.map_blocks(offline, meta=np.empty(0))
        append = bad.to_zarr(store, append_dim="t", compute=False)
        if not isinstance(within(60, append.compute), TaskError):
            raise HarnessError("the append did not fail")
        if not CONTROL:
            misshapen = days(4, 8).expand_dims("level")
            error = within(60, lambda: misshapen.to_zarr(store, append_dim="t"))
            if not isinstance(error, ValueError):
                raise HarnessError(f"xarray gave {error!r}")
        again = within(60, lambda: days(4, 8).to_zarr(store, append_dim="t"))
        if isinstance(again, Exception):
            return f"the right append gave {again!r}"
        got = xr.open_zarr(store).v.values.tolist()
        return got != list(range(8)) and f"the store has {got}, not 0 to 7"


main(check)
