"""A write given to ``persist(wait=False)``, whose result is dropped, keeps its turn for ever.

The graph is retired before it is done, so it neither finishes nor is cancelled. Every later write
to that target hangs, in other clients too, and so does every read of it in this one.
No fault is needed. ``--control`` keeps the result.
"""

import os
import subprocess
import sys
import threading
import time

import kit
from kit.writers import Cluster, main

import dask.array as da
import numpy as np
import xarray as xr

OTHER = """
import sys, tidegraph, xarray
with tidegraph.Client(sys.argv[1], progress=False):
    xarray.Dataset({"a": ("x", [3, 3])}).chunk().to_zarr(sys.argv[2], mode="w")
"""


def slowly(block):
    time.sleep(1)
    return block


def check(folder):
    wrong, path = [], os.path.join(folder, "a.zarr")
    with Cluster(folder, 2) as cluster:
        client = cluster.client()
        twos = da.full(2, 2, chunks=1).map_blocks(slowly, meta=np.empty(0, int))
        write = xr.Dataset({"a": ("x", twos)}).to_zarr(path, compute=False)
        kept = client.persist(write, wait=False)
        if not kit.CONTROL:
            del kept
        reader = threading.Thread(target=lambda: xr.open_zarr(path).load(), daemon=True)
        reader.start()
        reader.join(15)
        if reader.is_alive():
            left = xr.open_zarr(path, chunks=None).a.values.tolist()
            wrong.append(f"a read hangs, and the store has {left} for [2, 2]")
        try:
            subprocess.run([sys.executable, "-c", OTHER, cluster.file, path], timeout=30, check=True)
        except subprocess.TimeoutExpired:
            wrong.append("another client's write hangs")
    return "; ".join(wrong)


if __name__ == "__main__":
    main(check)
