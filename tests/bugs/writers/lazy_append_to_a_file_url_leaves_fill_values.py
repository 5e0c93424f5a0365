"""An append with ``compute=False`` to a ``file://`` store fails, and leaves fill values as data.

Its record cannot be saved, since nothing makes the record's folder. So nothing stops a reader, or
the next append. With --control the store is given by its path.
"""

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, main, within
from kit.core import Cluster

from tidegraph import Client


def days(start, stop):
    values = da.arange(float(start), stop, chunks=2)
    return xr.Dataset({"v": ("t", values)}, coords={"t": np.arange(start, stop)})


def check():
    with Cluster() as cluster:
        cluster.add_workers(1)
        store = f"{'' if CONTROL else 'file://'}{cluster.shared}/days.zarr"
        with Client(cluster.file):
            days(0, 2).to_zarr(store)
            outcome = within(60, days(2, 4).to_zarr(store, append_dim="t", compute=False).compute)
            if isinstance(outcome, Exception):
                days(2, 4).to_zarr(store, append_dim="t")
            got = xr.open_zarr(store).v.values.tolist()
            if isinstance(outcome, Exception) or got != [0, 1, 2, 3]:
                return f"the append gave {outcome!r}, and after a repeat the store has {got}"


main(check)
