"""A data set that was opened from references on S3 is read through whatever has since replaced them.

A serial run read the JSON whole as it opened it. Workers read it again by its URL, and only a local
one is compared. No fault is needed. ``--control`` computes serially.
"""

import json

import dask
import fsspec
import numpy as np
import s3fs
import xarray as xr
from kit import CONTROL
from kit.writers import Cluster, main, s3_server


def references(url, value):
    array = {"shape": [4], "chunks": [4], "dtype": "<i8", "compressor": None, "filters": None}
    array |= {"fill_value": None, "order": "C", "zarr_format": 2}
    refs = {".zgroup": {"zarr_format": 2}, "v/.zarray": array}
    refs["v/.zattrs"] = {"_ARRAY_DIMENSIONS": ["x"]}
    np.full(4, value, "<i8").tofile(url)
    refs = {name: json.dumps(about) for name, about in refs.items()} | {"v/0": [url, 0, 32]}
    return json.dumps({"version": 1, "refs": refs}).encode()


def check(folder):
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client():
        s3 = s3fs.S3FileSystem(**options)
        s3.pipe("bucket/latest.json", references(f"{folder}/monday", 1))
        own = fsspec.filesystem("reference", fo="s3://bucket/latest.json", target_options=options)
        monday = xr.open_zarr(own.get_mapper(), consolidated=False, zarr_format=2)
        s3.pipe("bucket/latest.json", references(f"{folder}/tuesday", 2))
        with dask.config.set(serial):
            found = monday.v.values.tolist()
    return found != [1] * 4 and f"Monday's data set reads as {found}"


main(check)
