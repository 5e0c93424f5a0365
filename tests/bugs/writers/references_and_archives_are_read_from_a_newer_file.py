"""Data opened through kerchunk references or a zip archive is read from whichever file has the name.

A loop writes each year's references to one scratch file and opens them lazily. The client has read
that file whole, but only its path is sent, so every year silently gets the last year's numbers.
A ``ZipStore`` and fsspec's ``zip://``, which hold their archive open, do the same once it has been
replaced. No fault is needed, and a refusal is fine. ``--control`` computes serially.
"""

import json
import os
import shutil
import zipfile

import dask.array as da
import dask.dataframe as dd
import numpy as np
import xarray as xr
import zarr
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import GraphError


def references(folder, year):
    np.full(4, year, "<f8").tofile(data := os.path.join(folder, f"{year}.bin"))
    layout = {"shape": [4], "chunks": [4], "dtype": "<f8", "order": "C", "zarr_format": 2}
    found = {
        ".zgroup": '{"zarr_format": 2}',
        "a/.zarray": json.dumps(layout | dict.fromkeys(("compressor", "filters", "fill_value"))),
        "a/.zattrs": '{"_ARRAY_DIMENSIONS": ["x"]}',
        "a/0": [data, 0, 32],
    }
    with open(scratch := os.path.join(folder, "references.json"), "w") as file:
        json.dump(found, file)
    options = {"consolidated": False, "storage_options": {"fo": scratch}}
    return xr.open_dataset("reference://", engine="zarr", chunks={}, backend_kwargs=options).a


def zip_store(folder, year):
    zarr.create_array(plain := os.path.join(folder, str(year)), data=np.full(4, year))
    os.replace(shutil.make_archive(plain, "zip", plain), path := os.path.join(folder, "array.zip"))
    return da.from_zarr(zarr.open_array(zarr.storage.ZipStore(path, mode="r"), mode="r"))


def zip_url(folder, year):
    with zipfile.ZipFile(new := os.path.join(folder, "new.zip"), "w") as archive:
        archive.writestr("rows.csv", f"a\n{year}\n")
    os.replace(new, path := os.path.join(folder, "rows.zip"))
    return dd.read_csv(f"zip://rows.csv::{path}").a


def check(folder):
    wrong, years = [], [2001, 2002, 2003]
    serial = {"scheduler": "sync"} if CONTROL else {}
    with Cluster(folder) as cluster, cluster.client():
        for opener in (references, zip_store, zip_url):
            opened = [opener(folder, year) for year in years]
            try:
                found = [int(lazy.max().compute(**serial)) for lazy in opened]
            except GraphError:
                continue
            if found != years:
                wrong.append(f"{opener.__name__}: {found}, not {years}")
    return "; ".join(wrong)


main(check)
