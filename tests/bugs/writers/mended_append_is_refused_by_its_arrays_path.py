"""A failed append is mended as its error advises, and an array's true zeros still cannot be read.

The advice names one record. Opened by its own path, another array goes by its leftover copy.
With --control the array is opened through its group.
"""

import glob
import os
import re
from pathlib import Path

import dask.array as da
import numpy as np
import xarray as xr
import zarr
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

        def dry(start, stop):
            return (data := days(start, stop)).assign(rain=data.v.astype(int) * 0)

        with Client(cluster.file):
            dry(0, 4).to_zarr("days.zarr")
            outage.touch()
            append = dry(4, 8).to_zarr("days.zarr", append_dim="t", compute=False)
            if not isinstance(within(60, append.compute), TaskError):
                raise HarnessError("the append did not fail")
            outage.unlink()
            advice = str(within(60, lambda: zarr.open("days.zarr")["v"][:]))
            dry(4, 8).to_zarr("days.zarr", region={"t": slice(4, 8)})
            for named in re.findall(r"\S+\.json", advice):
                for path in glob.glob(named):
                    os.remove(path)
            rain = da.from_zarr(*(("days.zarr", "rain") if CONTROL else ("days.zarr/rain",)))
            if (got := within(60, rain.sum().compute)) != 0:
                return f"the sum gave {got!r}"


main(check)
