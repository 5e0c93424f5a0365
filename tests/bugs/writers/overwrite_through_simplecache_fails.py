"""``to_zarr("simplecache::s3://...", mode="w")`` fails with an error about event loops.

The trial of whether workers may write there uses a file system that Zarr then shares.
With --control the URL has no cache.
"""

import dask.array as da
import xarray as xr
from kit import CONTROL, main, within
from kit.core import Cluster
from kit.writers import s3_server

from tidegraph import Client


def check():
    with s3_server() as options, Cluster() as cluster:
        cluster.add_workers(1)
        plain = "s3://bucket/days.zarr"
        url, given = (plain, options) if CONTROL else (f"simplecache::{plain}", {"s3": options})
        data = xr.Dataset({"v": ("t", da.arange(4.0, chunks=2))})
        with Client(cluster.file):
            outcome = within(60, lambda: data.to_zarr(url, mode="w", storage_options=given))
            if isinstance(outcome, Exception):
                return f"the write gave {outcome!r}"
            got = xr.open_zarr(plain, storage_options=options).v.values.tolist()
            return got != [0, 1, 2, 3] and f"the store has {got}"


main(check)
