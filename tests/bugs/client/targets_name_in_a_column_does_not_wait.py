"""A graph reads a store that is still being written, if an array or a column has the store's name.

``a.zarr`` is the very name that ``to_zarr`` was given. The reader silently sums its fill values.
``--csv`` writes a folder with ``to_csv`` instead, ``--parquet`` one with ``to_parquet``.
No fault is needed. ``--control`` has ``./`` before the name.
"""

import glob
import os
import sys
import tempfile
import time

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import xarray as xr

from tidegraph import Client


def slow(block):
    time.sleep(4)
    return block


def write(name):
    if name.endswith(".zarr"):
        ones = da.ones(4).map_blocks(slow, meta=np.ones(0))
        return xr.Dataset({"v": ("x", ones)}).to_zarr(name, compute=False, consolidated=False)
    ones = dd.from_pandas(pd.DataFrame({"v": [1.0] * 4}), npartitions=1)
    ones = ones.map_partitions(slow, meta=ones._meta)
    if name.endswith(".parquet"):
        return ones.to_parquet(name, compute=False)
    return dask.delayed(list)(ones.to_csv(name, compute=False))


def total(name):
    if name.endswith(".zarr"):
        return float(xr.open_zarr(name, chunks=None, consolidated=False).v.sum())
    read = pd.read_parquet if name.endswith(".parquet") else pd.read_csv
    return float(sum(read(path).v.sum() for path in glob.glob(f"{name}/part.*") + glob.glob(f"{name}/*.part")))


def check():
    name = "sales" if "--csv" in sys.argv else "a.parquet" if "--parquet" in sys.argv else "a.zarr"
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        with Client(n_workers=2, progress=False) as client:
            written = client.submit(write(name))
            names = np.array([f"./{name}" if CONTROL else name])
            got = dask.delayed(lambda names: total(str(names[0])))(names).compute()
            written.result()
    return [] if got == 4 else [f"the sum of {name} is {got}, and not 4"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
