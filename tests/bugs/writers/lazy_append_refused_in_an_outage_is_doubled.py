"""A lazy Zarr append that is refused in an outage leaves no record, so its repeat goes after it.

``to_zarr(append_dim=..., compute=False).compute()`` raises ``SchedulerUnavailable``. Once the
scheduler is back, the same append should write over that stretch. Instead the store has those days
twice, first as fill values. In the control, a missing input fails the first append.
"""

import os

import dask
import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, say
from kit.writers import Cluster, main

from tidegraph import SchedulerUnavailable, TaskError


def check(folder):
    store, source = (os.path.join(folder, name) for name in ("days.zarr", "today.npy"))

    def append():
        values = da.from_delayed(dask.delayed(np.load)(source), (2,), float)
        today = xr.Dataset({"v": ("t", values)}, {"t": [3, 4]})
        today.to_zarr(store, append_dim="t", compute=False).compute()

    with Cluster(folder, 1) as cluster:
        with cluster.client():
            xr.Dataset({"v": ("t", [10.0, 20.0])}, {"t": [1, 2]}).to_zarr(store)
            if not CONTROL:
                np.save(source, [30.0, 40.0])
                cluster.kill(cluster.scheduler)
            try:
                append()
                raise HarnessError("the append did not fail")
            except (SchedulerUnavailable, TaskError) as error:
                say(repr(error))
            if not CONTROL:
                cluster.start_scheduler()
        np.save(source, [30.0, 40.0])
        with cluster.client(timeout=60):
            append()
    found = xr.load_dataset(store, engine="zarr")
    days, values = found.t.values.tolist(), found.v.values.tolist()
    return values != [10, 20, 30, 40] and f"the store has days {days} with {values}"


main(check)
