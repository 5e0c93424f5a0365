"""A graph that reads only what a cancelled run had yet to write on S3 gets fill values.

Its tasks are given an open array, and a chunk that is absent meets no record. The control reads a
written chunk too, and is refused.
"""

import time
from pathlib import Path

import dask.array as da
import zarr
from kit import CONTROL, HarnessError, until, within
from kit.writers import Cluster, main, s3_server

URL = "s3://bucket/day"


def write(options, midway):
    array = zarr.create_array(URL, shape=4, chunks=(1,), dtype=int, storage_options=options)
    array[:2] = 1
    midway.mkdir()
    time.sleep(600)
    array[2:] = 1


def check(folder):
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(write, options, midway := Path(folder, "midway"))
        until(midway.exists)
        future.cancel(force=True)
        latest = da.from_zarr(URL, storage_options=options)[2 - CONTROL :]
        if isinstance(answer := within(60, lambda: latest.compute().tolist()), list):
            return f"its ones were read as {answer}, with no error"
        if "half written" not in str(answer):
            raise HarnessError(answer)
    return None


main(check)
