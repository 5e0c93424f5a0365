"""``client.retry(error)`` of a Zarr append takes its dataset and its path as they are by then.

An append fails for a missing input. The script then converts its dataset's units, mends the input
and retries: the converted values are appended. With ``--chdir`` it moves to another experiment's
folder instead, and the retry appends to that one's store. The control changes nothing in between.
"""

import os
import sys
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, say
from kit.writers import Cluster, main

from tidegraph import CannotRetry, TaskError


def check(folder):
    source = Path(folder, "today.npy")
    stores = [Path(folder, name, "out.zarr") for name in ("first", "second")]
    with Cluster(folder) as cluster, cluster.client() as client:
        for store in stores:
            xr.Dataset({"v": ("t", [280.0, 281.0])}).to_zarr(store)
        os.chdir(stores[0].parent)
        today = xr.Dataset(
            {"v": ("t", da.from_delayed(dask.delayed(np.load)(source), (2,), float))}
        )
        try:
            today.to_zarr("out.zarr", append_dim="t")
            raise HarnessError("the append did not fail")
        except TaskError as error:
            failure = error
        if not CONTROL and "--chdir" in sys.argv:
            os.chdir(stores[1].parent)
        elif not CONTROL:
            today["v"] = today.v - 273
        np.save(source, [282.0, 283.0])
        wanted = [[280, 281, 282, 283], [280, 281]]
        try:
            client.retry(failure)
        except CannotRetry as error:
            if CONTROL:
                raise
            say("refused:", error)
            wanted[0] = [280, 281]
        found = [xr.open_zarr(store, chunks=None).v.values.tolist() for store in stores]
    return found != wanted and f"the stores have {found}, not {wanted}"


main(check)
