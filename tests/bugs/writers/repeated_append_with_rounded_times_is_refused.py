"""The repeat of a failed append is refused if its times are stored rounded.

A climate model's hours, kept as fractions of a day, are decoded a few microseconds off. They are
then taken for another program's steps. With --control they are kept as whole hours.
"""

import os
from pathlib import Path

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, main, within
from kit.core import Cluster

from tidegraph import CannotRetry, Client, TaskError

TIMES = xr.date_range("2020-01-01", periods=8, freq="h", calendar="noleap", use_cftime=True)
UNITS = f"{'hours' if CONTROL else 'days'} since 0001-01-01"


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
            return xr.Dataset({"v": ("t", values)}, coords={"t": TIMES[start:stop]})

        with Client(cluster.file):
            days(0, 4).to_zarr("days.zarr", encoding={"t": {"units": UNITS, "dtype": "f8"}})
            outage.touch()
            append = days(4, 8).to_zarr("days.zarr", append_dim="t", compute=False)
            if not isinstance(within(60, append.compute), TaskError):
                raise HarnessError("the append did not fail")
            outage.unlink()
            again = within(60, lambda: days(4, 8).to_zarr("days.zarr", append_dim="t"))
            if isinstance(again, Exception):
                return f"the same append gave {again!r}"
            if (got := xr.open_zarr("days.zarr").v.values.tolist()) != list(range(8)):
                return f"the store has {got}, not 0 to 7"


main(check)
