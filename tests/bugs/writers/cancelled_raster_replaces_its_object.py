"""A cancelled task's half-written raster replaces the object that was on S3.

GDAL uploads it as the interrupt closes it. With --fork, a forked child writes it. With --force
it is killed, and the old object must stay. So it must in the control, whose worker is killed.
"""

import multiprocessing
import os
import sys
import time
from pathlib import Path

import numpy as np
import s3fs
from kit import CONTROL, until
from kit.writers import Cluster, main, s3_server

URL = "s3://bucket/day.tif"
STEPS = 6000 if CONTROL or "--force" in sys.argv else 40


def export(options, folder, forks):
    import rasterio

    if forks:
        child = multiprocessing.get_context("fork").Process(None, export, args=(options, folder, 0))
        child.start()
        child.join()
        return
    os.environ.update(
        AWS_ACCESS_KEY_ID="any",
        AWS_SECRET_ACCESS_KEY="any",
        AWS_S3_ENDPOINT=options["endpoint_url"].removeprefix("http://"),
        AWS_HTTPS="NO",
        AWS_VIRTUAL_HOSTING="FALSE",
        CPL_VSIL_USE_TEMP_FILE_FOR_RANDOM_WRITE="YES",
        CPL_TMPDIR=folder,
    )
    with rasterio.open(URL, "w", driver="GTiff", width=4, height=4, count=2, dtype="uint8") as file:
        file.write(np.ones((4, 4), "u1"), 1)
        Path(folder, "midway").mkdir()
        for _ in range(STEPS):
            time.sleep(0.1)
        file.write(np.full((4, 4), 2, "u1"), 2)


def run(*args):
    try:
        export(*args)
    finally:
        for child in multiprocessing.active_children():
            child.join()


def is_whole(data):
    import rasterio

    with rasterio.MemoryFile(data) as held, held.open() as raster:
        return raster.read().sum() == 48


def check(folder):
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client() as client:
        (store := s3fs.S3FileSystem(**options)).pipe(URL, b"old")
        future = client.submit(run, options, folder, "--fork" in sys.argv)
        until(Path(folder, "midway").exists)
        if CONTROL:
            cluster.kill(cluster.workers[0])
        else:
            future.cancel(force="--force" in sys.argv)
        is_killed = CONTROL or "--force" in sys.argv
        is_right = store.cat(URL) == b"old" if is_killed else is_whole(store.cat(URL))
        return not is_right and "half a raster has replaced the object"


main(check)
