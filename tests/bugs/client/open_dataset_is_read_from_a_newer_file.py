"""A lazy netCDF or raster that is still open is silently read from whatever file now has its path.

Serially the open handle keeps the file that was opened. With --control nothing replaces the source.
"""

import os
import sys
import tempfile
import threading

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np
import rioxarray
import xarray as xr

from tidegraph import Client


def ones(scale=1):
    axes = {"band": [1], "y": np.arange(40.0)[::-1], "x": np.arange(40.0)}
    return xr.DataArray(np.ones((1, 40, 40)) * scale, axes, name="a")


def netcdf_updated_by_rename(folder):
    ones().to_netcdf(path := f"{folder}/a.nc")
    doubled = xr.open_dataset(path, chunks={"y": 10}) * 2
    doubled.to_netcdf(f"{folder}/new.nc")
    if not CONTROL:
        os.replace(f"{folder}/new.nc", path)
    doubled.to_zarr(f"{folder}/copy.zarr", consolidated=False)
    return float(xr.open_zarr(f"{folder}/copy.zarr", consolidated=False).a.mean())


def raster_saved_over_its_source(folder):
    ones().rio.write_crs(4326).rio.to_raster(path := f"{folder}/a.tif")
    before = rioxarray.open_rasterio(path, chunks=10)
    (before * 2).rio.to_raster(f"{folder}/b.tif" if CONTROL else path, lock=threading.Lock())
    return float((before * 2).mean())


def downloads_through_one_name(folder, **options):
    parts = []
    for year in (1, 2, 3):
        ones(year).to_netcdf(f"{folder}/part.nc")
        os.replace(f"{folder}/part.nc", path := f"{folder}/latest{year * CONTROL}.nc")
        parts.append(xr.open_dataset(path, chunks={}, **options))
    return xr.concat(parts, "year").a.mean(["band", "y", "x"]).values.tolist()


def unshared_downloads(folder):
    """Newer releases of xarray give a name that is still open the same handle, unless unlocked."""
    return downloads_through_one_name(folder, lock=False)


def answers():
    found = {}
    for case in netcdf_updated_by_rename, raster_saved_over_its_source, downloads_through_one_name, unshared_downloads:
        with tempfile.TemporaryDirectory() as folder:
            try:
                found[case.__name__] = case(folder)
            except Exception as error:
                found[case.__name__] = error
    return found


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    assert list(serial.values()) in ([2.0, 2.0, x, [1.0, 2.0, 3.0]] for x in ([1.0, 2.0, 3.0], [1.0] * 3)), serial
    with Client(n_workers=2, dashboard_address=None):
        got = answers()
    return [
        f"{name}: {value}, serially {serial[name]}"
        for name, value in got.items()
        if not isinstance(value, Exception) and value != serial[name]
    ]


if __name__ == "__main__":
    main_with_exit_hooks(check)
