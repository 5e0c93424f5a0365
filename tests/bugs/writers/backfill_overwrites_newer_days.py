"""An old record makes a Zarr append write over other days than the ones that failed.

A lazy append of days 3 and 4 fails, and the analyst drops them as the refusal advises: resize and
consolidate. A script with no client appends days 5 and 6. When days 3 and 4 are then appended on
the cluster, they replace those. In the control, days 5 and 6 are appended with a client open.
"""

import os
import subprocess
import sys

import dask
import dask.array as da
import numpy as np
import xarray as xr
import zarr
from kit import CONTROL, HarnessError, say
from kit.writers import Cluster, main

from tidegraph import GraphError, TaskError

LATER = """
import sys, xarray as xr
if sys.argv[2:]:
    import tidegraph
    client = tidegraph.Client(sys.argv[2])
xr.Dataset({"v": ("t", [50.0, 60.0])}, {"t": [5, 6]}).to_zarr(sys.argv[1], append_dim="t")
"""


def check(folder):
    store, source = (os.path.join(folder, name) for name in ("days.zarr", "late.npy"))
    values = da.from_delayed(dask.delayed(np.load)(source), (2,), float)
    late = xr.Dataset({"v": ("t", values)}, {"t": [3, 4]})
    with Cluster(folder, 1) as cluster, cluster.client():
        xr.Dataset({"v": ("t", [10.0, 20.0])}, {"t": [1, 2]}).to_zarr(store)
        try:
            late.to_zarr(store, append_dim="t", compute=False).compute()
            raise HarnessError("the append did not fail")
        except TaskError:
            for name in ("t", "v"):
                zarr.open_array(store, path=name).resize((2,))
            zarr.consolidate_metadata(store)
        command = [sys.executable, "-W", "ignore", "-c", LATER, store, *[cluster.file] * CONTROL]
        subprocess.run(command, check=True)
        np.save(source, [30.0, 40.0])
        wanted = [10, 20, 50, 60, 30, 40]
        try:
            late.to_zarr(store, append_dim="t")
        except GraphError as error:
            say("refused:", error)
            wanted = wanted[:4]
    found = xr.load_dataset(store, engine="zarr").v.values.tolist()
    return found != wanted and f"the store has {found}, not {wanted}"


main(check)
