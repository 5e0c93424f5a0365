"""``to_zarr(overwrite=True)`` always fails on an array that a cancelled run left on S3.

Its trial write meets the record before the client has replaced anything, and no error ends that
record. In the control, the first task is not cancelled.
"""

import time
from pathlib import Path

import dask.array as da
import zarr
from kit import CONTROL, HarnessError, until, within
from kit.writers import Cluster, main, s3_server

URL = "s3://bucket/day"


def write(options, midway, seconds):
    zarr.create_array(URL, shape=2, chunks=(1,), dtype=int, storage_options=options)[0] = 1
    midway.mkdir()
    time.sleep(seconds)


def check(folder):
    def replace():
        da.ones(2, chunks=1).to_zarr(URL, overwrite=True, storage_options=options)

    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(
            write, options, midway := Path(folder, "midway"), 600 - 600 * CONTROL
        )
        until(midway.exists)
        future.result() if CONTROL else future.cancel(force=True)
        for _ in range(3):
            if (error := within(60, replace)) is None:
                held = zarr.open_array(URL, storage_options=options)[:].tolist()
                return held != [1, 1] and f"it holds {held}"
            if "half written" not in str(error):
                raise HarnessError(error)
        return f"three overwrites failed: {error}"


main(check)
