"""A failed lazy append on S3 is summed as data, by a process that has just read the array.

That process remembers for 10 s that the array had no record of an unfinished append, and a lazy
append makes its record only when its graph begins. With --control nothing reads it before that.
"""

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, say, within
from kit.writers import Cluster, main, s3_server

from tidegraph import TaskError

ROUNDS = 3  # on a busy machine, one may take over 10 s


def days(start, stop):
    return xr.Dataset({"v": ("t", da.full(stop - start, 10, chunks=2))}, {"t": range(start, stop)})


def offline(block):
    raise OSError("the archive is offline")


def attempt(store, options):
    days(0, 4).to_zarr(store, storage_options=options)
    new = days(4, 8)
    new.v.data = new.v.data.map_blocks(offline, meta=np.empty(0, int))
    append = new.to_zarr(store, append_dim="t", compute=False, storage_options=options)
    if not CONTROL:
        say("the old days:", float(xr.open_zarr(store, storage_options=options).v[:4].mean()))
    if not isinstance(within(60, append.compute), TaskError):
        raise HarnessError("the append did not fail")
    try:
        mean = float(xr.open_zarr(store, storage_options=options).v.mean())
    except TaskError as error:
        if "did not finish" not in str(error):
            raise
        return None
    return mean != 10 and f"the mean of days that are all 10 is {mean}, with no error"


def check(folder):
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client():
        verdicts = (attempt(f"s3://bucket/{number}.zarr", options) for number in range(ROUNDS))
        return next(filter(None, verdicts), None)


main(check)
