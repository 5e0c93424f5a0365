"""Two overwrites of one Zarr store (or Parquet folder) both return, and it holds a mix of the two.

Client A calls `to_zarr(mode="w")`. It has made the store, and Dask is still building its graph, when it
is paused (Ctrl-Z, a closed lid). B overwrites the store, after waiting a lease for A's turn. A is resumed:
nothing checks that its enclosing turn has been lost, so it takes a new one, and writes its chunks under
B's coordinates and attributes. In the control A is not paused.
"""

import glob
import os
import signal
import subprocess
import sys
import time

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import kit
from kit.writers import Cluster, main
import xarray as xr


def slowly(graph, keys, **_):
    """Stands for the seconds that Dask takes to optimise a large graph."""
    time.sleep(1)
    return graph


def write(kind, path, year, parts):
    if kind == "zarr":
        values = da.full(8, float(year), chunks=2)
        xr.Dataset({"v": ("year", values)}, {"year": np.full(8, year)}).to_zarr(path, mode="w")
    else:
        frame = dd.from_pandas(pd.DataFrame({"year": [year] * 4000}), npartitions=parts)
        frame.to_parquet(path, overwrite=True)


def check(folder):
    wrong = []
    with Cluster(folder, 2, lease=4) as cluster, cluster.client():
        for kind in ("zarr", "parquet"):
            path = os.path.join(folder, kind)
            if kind == "parquet":
                write(kind, path, 2000, 1)
            first = subprocess.Popen([sys.executable, __file__, "--first", cluster.file, kind, path])
            try:
                if kind == "zarr":
                    kit.until(lambda: os.path.exists(f"{path}/year/c/0"), step=0.001)
                    time.sleep(0.3)
                else:
                    kit.until(lambda: not os.path.exists(f"{path}/part.0.parquet"), step=0.001)
                    time.sleep(0.02)
                if not kit.CONTROL:
                    first.send_signal(signal.SIGSTOP)
                write(kind, path, 2002, 400)
                first.send_signal(signal.SIGCONT)
                if first.wait(60):
                    continue  # an error is allowed
            finally:
                first.kill()
            if kind == "zarr":
                stored = xr.open_zarr(path, chunks=None)
                if (stored.v.values != stored.year.values).any():
                    wrong += [f"Zarr: years {stored.year.values[:2]} have the values {stored.v.values[:2]}"]
            else:
                rows = pd.concat(map(pd.read_parquet, glob.glob(f"{path}/*"))).year.value_counts()
                if len(rows) != 1:
                    wrong += [f"Parquet: the rows by year are {rows.to_dict()}"]
    return wrong and "both calls returned. " + "; ".join(wrong)


if __name__ == "__main__":
    if "--first" in sys.argv:
        from tidegraph import Client

        with Client(sys.argv[2], progress=False), dask.config.set(array_optimize=slowly):
            write(sys.argv[3], sys.argv[4], 2001, 300)
    else:
        main(check)
