"""``(open_rasterio(p, chunks=...) * 2).rio.to_raster(p)`` destroys the only copy of the raster.

Serially it works: GDAL unlinks the old file, which the lazy array still has open. On a cluster the
workers open the path, and find the empty new file. With --control the result goes to another path.
"""

import os
import sys
import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np
import rioxarray
import xarray as xr

from tidegraph import Client


def attempt(**options):
    with tempfile.TemporaryDirectory() as folder:
        source = f"{folder}/dem.tif"
        target = f"{folder}/other.tif" if CONTROL else source
        axes = {"band": [1], "y": np.arange(400.0)[::-1], "x": np.arange(400.0)}
        xr.DataArray(np.ones((1, 400, 400)), axes).rio.write_crs(4326).rio.to_raster(source)
        try:
            (rioxarray.open_rasterio(source, chunks=100) * 2).rio.to_raster(target, **options)
            outcome = "returned"
        except Exception as error:
            outcome = f"raised {type(error).__name__}"
        with rioxarray.open_rasterio(target) as result:
            return outcome, np.unique(result.values).tolist(), os.listdir(folder)


def check():
    cases = {"plain": {}, "windowed": {"windowed": True, "tiled": True}}
    with dask.config.set(scheduler="sync"):
        serial = {name: attempt(**options) for name, options in cases.items()}
    assert all(values == [2.0] for _, values, _ in serial.values()), serial
    with Client(n_workers=2, dashboard_address=None):
        got = {name: attempt(**options) for name, options in cases.items()}
    return [
        f"{name}: to_raster {outcome}, and the file holds {values} (old: 1, new: 2); folder: {names}"
        for name, (outcome, values, names) in got.items()
        if values not in ([1.0], [2.0])
    ]


if __name__ == "__main__":
    main_with_exit_hooks(check)
