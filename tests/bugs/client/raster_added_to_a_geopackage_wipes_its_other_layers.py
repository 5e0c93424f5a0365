"""``rio.to_raster(lock=..., APPEND_SUBDATASET="YES")`` returns, and the GeoPackage's other layers are gone.

The draft starts empty, and is renamed over the file. With --control the array is in memory.
"""

import contextlib
import os
import sqlite3
import sys
import tempfile
import threading

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np
import rioxarray  # noqa: F401
import xarray as xr

from tidegraph import Client

# A GeoPackage with a table and no raster, as geopandas would leave. Only GDAL's rasters are installed.
STATIONS = """
drop table first; delete from gpkg_contents; delete from gpkg_tile_matrix; delete from gpkg_tile_matrix_set;
create table stations(fid integer primary key, name text); insert into stations values (1, 'Kew');
insert into gpkg_contents(table_name, data_type, identifier) values ('stations', 'attributes', 'stations');
"""


def tables_after_adding(compute):
    axes = {"band": [1], "y": np.arange(40.0)[::-1], "x": np.arange(40.0)}
    array = xr.DataArray(np.ones((1, 40, 40), "f4"), axes).rio.write_crs(4326)
    with tempfile.TemporaryDirectory() as folder:
        array.rio.to_raster(path := f"{folder}/project.gpkg", RASTER_TABLE="first")
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.executescript(STATIONS)
        lazy = array if CONTROL else array.chunk(x=20)
        options = {"APPEND_SUBDATASET": "YES", "RASTER_TABLE": "dem"}
        dask.compute(lazy.rio.to_raster(path, lock=threading.Lock(), compute=compute, **options))
        with contextlib.closing(sqlite3.connect(path)) as database:
            return sorted(name for (name,) in database.execute("select table_name from gpkg_contents"))


def check():
    with dask.config.set(scheduler="sync"):
        assert tables_after_adding(True) == tables_after_adding(False) == ["dem", "stations"]
    with Client(n_workers=2, dashboard_address=None):
        got = {compute: tables_after_adding(compute) for compute in (True, False)}
    return [
        f"with compute={compute} the file has {tables}, serially ['dem', 'stations']"
        for compute, tables in got.items()
        if tables != ["dem", "stations"]
    ]


if __name__ == "__main__":
    main_with_exit_hooks(check)
