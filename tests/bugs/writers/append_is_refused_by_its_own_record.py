"""A sound Zarr append raises ``UnfilledError`` about itself, if its tasks share a chunk or shard.

The task that joins them reads the chunk first, and is taken for a reader of an unfinished append.
It shows on S3, beside an update in place, and for the region write that the error itself advises.
With --control each task has a chunk of its own.
"""

import os

import dask
import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, say, within
from kit.writers import Cluster, main, s3_server

from tidegraph import TaskError


def days(start, stop, chunks=1):
    values = da.arange(float(start), stop, chunks=chunks)
    return xr.Dataset({"v": ("t", values)}, {"t": np.arange(start, stop)})


def offline(block):
    raise OSError("the archive is offline")


def appends(store, **options):
    return [days(n, n + 1).to_zarr(store, append_dim="t", compute=False, **options) for n in (4, 5)]


def one_append(store, **options):
    days(4, 6).to_zarr(store, append_dim="t", safe_chunks=False, **options)


def lazy_appends(store, **options):
    dask.compute(appends(store, **options))


def beside_an_update(store):
    days(0, 4).to_zarr(totals := f"{store}-totals")
    update = (xr.open_zarr(totals) + 1).to_zarr(totals, mode="r+", compute=False)
    dask.compute(appends(store), update)


def advised_region(store):
    bad = days(4, 6)
    bad.v.data = bad.v.data.map_blocks(offline, meta=np.empty(0))
    append = bad.to_zarr(store, append_dim="t", safe_chunks=False, compute=False)
    if not isinstance(within(60, append.compute), TaskError):
        raise HarnessError("the append did not fail")
    days(4, 6).to_zarr(store, region={"t": slice(4, 6)}, safe_chunks=False)


def check(folder):
    wrong = []
    with s3_server() as s3, Cluster(folder, 1) as cluster, cluster.client():
        for write, home, options in [
            (one_append, "s3://bucket", {"storage_options": s3}),
            (lazy_appends, "s3://bucket", {"storage_options": s3}),
            (beside_an_update, folder, {}),
            (advised_region, folder, {}),
        ]:
            store = os.path.join(home, write.__name__)
            days(0, 4, chunks=1 if CONTROL else 4).to_zarr(store, **options)
            try:
                write(store, **options)
                got = xr.open_zarr(store, **options).v.values.tolist()
            except TaskError as error:
                got = str(error)[:200]
            say(write.__name__, got)
            wrong += [write.__name__] * (got != list(range(6)))
    return wrong and f"these did not leave 0 to 5: {wrong}"


main(check)
