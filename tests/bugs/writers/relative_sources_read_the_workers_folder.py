"""Off loopback, five more readers with a relative path read the file in the workers' folder.

As T1, but not Zarr. The writers start from the client's folder and the readers do not, so a program
reads back an older run's file if the workers were started where one lies. Otherwise it fails loudly.
It runs in a network namespace of its own. The control uses absolute paths.
"""

import os
import subprocess
import sys
import threading

import dask
import dask.array as da
import dask.dataframe as dd
import h5py
import pandas as pd
import rioxarray
import kit
from kit.writers import Cluster, main
import xarray as xr

HOST = "10.91.0.1"


def write_and_read(value):
    at = os.path.abspath if kit.CONTROL else str
    frame = dd.from_pandas(pd.DataFrame({"a": [value] * 4}), 2)
    array = da.full((4, 4), value, chunks=2)
    frame.to_hdf(at("a.h5"), key="/d")
    frame.to_sql("t", uri := f"sqlite:///{at('a.db')}")
    da.to_npy_stack(at("stack"), array)
    array.to_hdf5(at("x.h5"), "/x")
    raster = xr.DataArray(array, coords={"y": range(4), "x": range(4)})
    raster.rio.to_raster(at("r.tif"), lock=threading.Lock())
    return {
        "read_hdf": dd.read_hdf(at("a.h5"), "/d").a,
        "read_sql_table": dd.read_sql_table("t", uri, "index", npartitions=2).a,
        "from_npy_stack": da.from_npy_stack(at("stack")),
        "h5py": da.from_array(h5py.File(at("x.h5"))["x"], chunks=2),
        "open_rasterio": rioxarray.open_rasterio(at("r.tif"), chunks=2).data,
    }


def check(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    os.mkdir(project := os.path.join(folder, "project"))
    os.mkdir(elsewhere := os.path.join(folder, "where-the-workers-started"))
    os.chdir(elsewhere)
    with dask.config.set(scheduler="sync"):
        write_and_read(1000.0)  # an older run
    os.chdir(project)
    wrong = []
    with Cluster(folder, 2, host=HOST, cwd=elsewhere) as cluster, cluster.client():
        for name, data in write_and_read(1.0).items():
            try:
                if (got := data.mean().compute()) != 1:
                    wrong.append(f"{name} read {got}, not 1")
            except Exception as error:
                print(name, "failed loudly, which is allowed:", error)
    return "; ".join(wrong)


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        if subprocess.run(["unshare", "--net", *user, "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--net", *user, sys.executable, *sys.argv, "--inside"])
    main(check)
