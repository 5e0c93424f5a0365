"""A client that is paused for a lease (Ctrl-Z, a laptop's lid) destroys a newer write that has returned, when it wakes.

Default: ann is paused in `to_netcdf` while her tasks run. Her graph ends, and she loses her turn. Bob, who called later,
saves the same path and returns. Ann wakes, renames her draft over his file, and returns with no error.
--parquet, --zarr: ann is paused while she *waits* for her turn to overwrite. It is granted, and lost. Bob writes, and returns.
Ann wakes, reads the old grant, and deletes his whole table or store. Only then does she raise.
The control makes the same calls with no pause.
"""

import os
import signal
import subprocess
import sys
import time

import pandas as pd
import kit
from kit.writers import Cluster, main
import xarray as xr

KIND = "parquet" if "--parquet" in sys.argv else "zarr" if "--zarr" in sys.argv else "netcdf"
ANALYST = """
import os, sys, time, warnings, dask.array as da, dask.dataframe as dd, numpy as np, xarray as xr, tidegraph
warnings.simplefilter("ignore")
file, user, path, gate, kind, value = sys.argv[1:]
def gated(block):
    open(gate + ".began", "w").close()
    while not os.path.exists(gate): time.sleep(0.05)
    return block
x = da.full(20, float(value), chunks=10).map_blocks(gated, meta=np.empty(0))
with tidegraph.Client(file, user=user, progress=False):
    print("ready", flush=True); input()
    try:
        if kind == "parquet": dd.from_dask_array(x, columns="v").to_frame().to_parquet(path, overwrite=True)
        if kind == "zarr": xr.Dataset({"v": ("t", x)}).to_zarr(path, mode="w")
        if kind == "netcdf": xr.Dataset({"v": ("t", x)}).to_netcdf(path)
    except Exception as error:
        sys.exit(f"{user} raised {error!r}")
    print(user, "returned", file=sys.stderr, flush=True)
"""


def check(folder):
    path, gate = f"{folder}/target", f"{folder}/gate"

    def read():
        try:
            if KIND == "parquet":
                return pd.read_parquet(path).v.tolist()
            return xr.load_dataset(path, engine="zarr" if KIND == "zarr" else "netcdf4").v.values.tolist()
        except Exception as error:
            return [repr(error), os.listdir(path) if os.path.isdir(path) else "no folder"]

    with Cluster(folder, 2, lease=6) as cluster:
        cluster.client().close()
        users = {"ann": 1, "bob": 2} if KIND == "netcdf" else {"first": 0, "ann": 1, "bob": 2}
        analysts = [
            subprocess.Popen([sys.executable, "-c", ANALYST, cluster.file, user, path, gate, KIND, str(value)],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for user, value in users.items()
        ]  # fmt: skip
        ann, bob = analysts[-2:]
        try:
            for analyst in analysts:
                analyst.stdout.readline()
            for analyst in analysts:
                asked = cluster.turns_asked()
                analyst.stdin.write(b"\n"), analyst.stdin.flush()
                kit.until(lambda: os.path.exists(gate + ".began"), what="a task")
                kit.until(lambda: cluster.turns_asked() >= asked + 2, what="its place in the queue", step=0.3)
                time.sleep(2)
            if not kit.CONTROL:
                ann.send_signal(signal.SIGSTOP)
            open(gate, "w").close()
            if bob.wait(90) or read() != [2.0] * 20:
                raise kit.HarnessError(f"bob's write: {read()}")
            ann.send_signal(signal.SIGCONT)
            ann.wait(60)
        finally:
            [analyst.kill() for analyst in analysts]
    return (got := read()) != [2.0] * 20 and f"bob called last and returned, but the target now has {got[:3]}"


if __name__ == "__main__":
    main(check)
