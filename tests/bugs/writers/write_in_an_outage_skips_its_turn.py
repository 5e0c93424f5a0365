"""While the scheduler is restarted, a call that should wait for a detached writer goes ahead, and its data is erased.

Ann detaches a job that appends 5 days to a Zarr store with chunks of 30 days. The scheduler is stopped (SIGTERM).
Bob appends 5 more from memory, which is promised to wait for its turn. After 5 s it goes on without one, and returns.
The scheduler is started again. Ann's job succeeds, and pads the chunk that they share: bob's days are NaN.
With --netcdf, ann's job saves a netCDF file, and bob's save from memory revokes her fence, so that her confirmed job fails.
The control leaves the scheduler running: bob waits, and all is well.
"""

import os
import subprocess
import sys
import threading
import time

import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr

NETCDF = "--netcdf" in sys.argv
ANN = """
import os, sys, time, warnings, dask.array as da, numpy as np, xarray as xr, tidegraph
warnings.simplefilter("ignore")
file, path, gate = sys.argv[1:]
def gated(block):
    while not os.path.exists(gate): time.sleep(0.05)
    return block
days = xr.Dataset({"v": ("t", da.full(5, 1.0).map_blocks(gated, meta=np.empty(0)))})
with tidegraph.Client(file, user="ann", progress=False) as client:
    lazy = days.to_netcdf(path, compute=False) if path.endswith(".nc") else days.to_zarr(path, append_dim="t", compute=False)
    print(client.submit(lazy, detach=True).id)
"""


def check(folder):
    path, gate = f"{folder}/days.{'nc' if NETCDF else 'zarr'}", f"{folder}/gate"
    if not NETCDF:
        xr.Dataset({"v": ("t", np.full(30, 9.0))}).to_zarr(path, encoding={"v": {"chunks": 30}})
    with Cluster(folder, 2) as cluster, cluster.client(user="bob"):
        job = subprocess.check_output([sys.executable, "-c", ANN, cluster.file, path, gate], text=True, timeout=90).strip()
        if not kit.CONTROL:
            cluster.scheduler.terminate(), cluster.scheduler.wait()
        days, returned = xr.Dataset({"v": ("t", np.full(5, 2.0))}), []
        save = (lambda: days.to_netcdf(path)) if NETCDF else (lambda: days.to_zarr(path, append_dim="t"))
        bob = threading.Thread(target=lambda: returned.append(save()), daemon=True)
        bob.start(), bob.join(10)
        print("bob's call has returned" if returned else "bob's call is waiting, or has raised")
        if not kit.CONTROL:
            cluster.start_scheduler()
            time.sleep(5)
        open(gate, "w").close()
        with cluster.client(user="ann", default=False) as ann:
            try:
                ann.job(job).result(timeout=60)
            except TimeoutError:
                raise
            except Exception as error:
                return f"ann's confirmed job failed: {error!r}"[:300]
        bob.join(30)
    got = xr.load_dataset(path).v.values
    return returned and (got[-5:] != 2).any() and f"both succeeded, but bob's days are {got[-5:]}, after ann's {got[-10:-5]}"


if __name__ == "__main__":
    main(check)
