"""A script rewrites all of a half-written array on S3, and tasks still cannot read it.

Zarr stores no chunk that has only fill values, so the array never has as many as are due. The
control writes no zero.
"""

import time
from pathlib import Path

import zarr
from kit import CONTROL, HarnessError, until, within
from kit.writers import Cluster, main, s3_server

URL = "s3://bucket/day"


def write(options, midway):
    zarr.create_array(URL, shape=4, chunks=(1,), dtype=int, storage_options=options)[:2] = 1
    midway.mkdir()
    time.sleep(600)


def read(options):
    return zarr.open_array(URL, mode="r", storage_options=options)[:].tolist()


def check(folder):
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(write, options, midway := Path(folder, "midway"))
        until(midway.exists)
        future.cancel(force=True)
        if "half written" not in str(answer := within(60, client.submit(read, options).result)):
            raise HarnessError(answer)
        time.sleep(1.5)  # S3's dates are in whole seconds
        zarr.open_array(URL, storage_options=options)[:] = whole = [1, 1, int(CONTROL), 1]
        answer = within(60, client.submit(read, options).result)
        return answer != whole and f"the mended array gives {answer}"


main(check)
