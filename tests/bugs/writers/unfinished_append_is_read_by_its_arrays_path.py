"""An unfinished append reads as fill values, with no error, by two routes.

One opens the array by its own path. The other reads it in a graph that also writes an older region.
With --control the array is opened through its group, and the graph writes another store.
"""

import os
from pathlib import Path

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, main, within
from kit.core import Cluster

from tidegraph import CannotRetry, Client, TaskError


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "4", "--memory-limit", "2GB")
        os.chdir(cluster.shared)
        os.mkdir("flags")
        outage = Path("flags/outage").absolute()

        def load(block):
            if block[0] == 6 and outage.exists():
                raise OSError("the archive is offline")
            return block

        def days(start, stop):
            values = da.arange(float(start), stop, chunks=2).map_blocks(load, meta=np.empty(0))
            return xr.Dataset({"v": ("t", values)}, coords={"t": np.arange(start, stop)})

        def by_path():
            return da.from_zarr(*(("days.zarr", "v") if CONTROL else ("days.zarr/v",))).compute()

        def beside_a_write():
            data = xr.open_zarr("days.zarr")
            target = "other.zarr" if CONTROL else "days.zarr"
            (data - data.mean()).isel(t=slice(2)).to_zarr(target, region="auto")
            return xr.open_zarr(target).v[:2].values

        with Client(cluster.file):
            days(0, 4).to_zarr("days.zarr")
            days(0, 4).to_zarr("other.zarr")
            outage.touch()
            append = days(4, 8).to_zarr("days.zarr", append_dim="t", compute=False)
            if not isinstance(within(60, append.compute), TaskError):
                raise HarnessError("the append did not fail")
            found = {read.__name__: within(60, read) for read in (by_path, beside_a_write)}
        return {name: got for name, got in found.items() if "did not finish" not in str(got)}


main(check)
