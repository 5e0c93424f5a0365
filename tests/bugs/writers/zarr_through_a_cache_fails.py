"""A Zarr store on S3 cannot be read through ``simplecache::``: tasks raise ``HTTPClientError``.

One S3 session comes to be used from two event loops, fsspec's and Zarr's. No fault is needed.
``--control`` computes serially.
"""

import dask
import numpy as np
import xarray as xr
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

from tidegraph import TaskError


def check(folder):
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client():
        data = xr.Dataset({"v": ("x", np.ones(12))})
        data.to_zarr("s3://bucket/z", storage_options=options, encoding={"v": {"chunks": 2}})
        for _ in range(3):
            opened = xr.open_zarr("simplecache::s3://bucket/z", storage_options={"s3": options})
            try:
                with dask.config.set(serial):
                    if (total := float(opened.v.sum())) != 12:
                        return f"the sum is {total}"
            except TaskError as error:
                return str(error).splitlines()[0]
    return None


main(check)
