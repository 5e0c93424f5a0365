"""A GeoTIFF that rasterio was writing when its worker died is left empty, and taken for a result.

The task tests its output with `exists`, and writes two bands of 36 MB. GDAL holds them in its cache
until the file is closed. The worker is killed after the first. The next run skips the empty file.
The file should end complete, or the call should fail and name it. The control kills no worker.
"""

import os
import time

import kit
import numpy as np
import rasterio
from kit.writers import Cluster, main

from tidegraph import keep_files

PROFILE = {"width": 3000, "height": 3000, "count": 2, "dtype": "float32", "compress": "deflate"}


def export(out, signs):
    if os.path.exists(out):
        return
    with rasterio.open(out, "w", driver="GTiff", **PROFILE) as raster:
        raster.write(np.full((3000, 3000), 1, "float32"), 1)
        os.makedirs(signs, exist_ok=True)
        keep_files(signs)
        while "go" not in os.listdir(signs):
            time.sleep(0.05)
        raster.write(np.full((3000, 3000), 2, "float32"), 2)


def check(folder):
    out, signs = f"{folder}/scene.tif", f"{folder}/midway"
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(export, out, signs)
        kit.until(lambda: os.path.exists(signs))
        time.sleep(1)  # for the scheduler to hear of the path
        if not kit.CONTROL:
            cluster.kill(cluster.workers[0])
            cluster.add_worker()
        os.mkdir(f"{signs}/go")
        try:
            future.result(timeout=60)
        except Exception as error:
            if kit.CONTROL or out not in str(error):
                raise
            return kit.say("it failed, and named the file:", error)
    try:
        with rasterio.open(out) as raster:
            return (raster.read(2) != 2).any() and "its second band is wrong"
    except OSError as error:
        return f"the call returned, and its file has {os.path.getsize(out)} bytes: {error}"


if __name__ == "__main__":
    main(check)
