"""`client.retry(error)` of a function that appends twice returns after the first append.

An append is made again before any frame is judged. With --control the function writes regions,
so its retry is refused, and it is called again.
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

        def update():
            for start in (4, 8):
                where = {"region": "auto"} if CONTROL else {"append_dim": "t"}
                days(start, start + 4).to_zarr("days.zarr", **where)

        with Client(cluster.file) as client:
            days(0, 12 if CONTROL else 4).to_zarr("days.zarr")
            outage.touch()
            try:
                update()
                raise HarnessError("the call did not fail")
            except TaskError as error:
                outage.unlink()
                try:
                    client.retry(error)
                except CannotRetry:
                    update()
            if (got := xr.open_zarr("days.zarr").v.values.tolist()) != list(range(12)):
                return f"the retry returned, and the store has {got}, not 0 to 11"


main(check)
