"""`client.retry(error)` of `list(map(save, starts))` returns, though later items were never saved.

`save` ends with its write, and the loop around it is compiled, so no frame shows the work left.
With --control the loop is a comprehension, whose retry is refused, and so it is run again.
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

        def save(start):
            days(start, start + 4).to_zarr(f"{start}.zarr", mode="w")

        def save_all():
            if CONTROL:
                return [save(start) for start in (0, 4, 8)]
            return list(map(save, (0, 4, 8)))

        with Client(cluster.file) as client:
            outage.touch()
            try:
                save_all()
                raise HarnessError("the call did not fail")
            except TaskError as error:
                outage.unlink()
                try:
                    client.retry(error)
                except CannotRetry:
                    save_all()
        if not os.path.exists("8.zarr"):
            return "the retry returned, and 8.zarr was never written"


main(check)
