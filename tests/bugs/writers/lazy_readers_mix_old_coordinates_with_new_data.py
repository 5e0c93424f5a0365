"""`open_datatree` and `open_rasterio` do not wait for this process's write, but their graphs do.

So the result has the old file's coordinates and the new file's values, which no file ever held.
No fault is needed. In the control the write is waited for.
"""

import time

import dask.array as da
import numpy as np
import rioxarray
import kit
from kit.writers import Cluster, main
import xarray as xr


def version(number, seconds=0.0):
    def slow(block):
        time.sleep(seconds)
        return block

    values = da.full((4, 4), float(number), chunks=2).map_blocks(slow, meta=np.empty((0, 0)))
    return xr.Dataset({"a": (("y", "x"), values)}, {"x": np.arange(4.0) + number, "y": np.arange(4.0)})


def check(folder):
    wrong, nc, tif = [], f"{folder}/a.nc", f"{folder}/a.tif"
    with Cluster(folder, 3) as cluster, cluster.client() as client:
        version(0).to_netcdf(nc)
        version(0).a.rio.to_raster(tif)
        cases = {
            "open_datatree": (
                lambda: version(100, 1).to_netcdf(nc, compute=False),
                lambda: xr.open_datatree(nc, chunks={}).a,
            ),
            "open_rasterio": (
                lambda: version(100, 1).a.rio.to_raster(tif, lock=True, compute=False),
                lambda: rioxarray.open_rasterio(tif, chunks={}),
            ),
        }
        for name, (write, read) in cases.items():
            job = client.submit(write())
            if kit.CONTROL:
                job.result(timeout=60)
            array = read()
            seen = float(array.x[0]), float(array.mean())
            job.result(timeout=60)
            if seen != (100, 100):
                wrong.append(f"{name} gave the coordinates of version {seen[0]} and the values of {seen[1]}")
    return "; ".join(wrong)


if __name__ == "__main__":
    main(check)
