"""Clients that each add a variable to one Zarr store all return, but the store then lacks some. A race; no fault.

`to_zarr(mode="a")` holds no turn while xarray rewrites the store's consolidated metadata, so the last to write it
may have listed the store before another's variable was there. Four clients call within 0.3 s, for up to 30 stores.
The control makes the same calls one after another.
"""

import os
import subprocess
import sys

import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr

ANALYST = """
import sys, time, random, warnings, dask.array as da, xarray as xr, tidegraph
warnings.simplefilter("ignore")
client = tidegraph.Client(sys.argv[1], progress=False); print(flush=True)
for line in sys.stdin:
    store, name = line.split()
    time.sleep(random.random() * 0.3)
    xr.Dataset({name: ("t", da.ones(20, chunks=10))}).to_zarr(store, mode="a")
    print("returned", flush=True)
"""


def check(folder):
    with Cluster(folder, 2) as cluster:
        cluster.client().close()
        command = [sys.executable, "-c", ANALYST, cluster.file]
        analysts = [subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(4)]
        try:
            [analyst.stdout.readline() for analyst in analysts]
            for number in range(4 if kit.CONTROL else 30):
                store, answers = f"{folder}/{number}.zarr", []
                xr.Dataset({f"old{i}": ("t", np.ones(20)) for i in range(30)}).to_zarr(store)
                for i, analyst in enumerate(analysts):
                    print(store, f"new{i}", file=analyst.stdin, flush=True)
                    if kit.CONTROL:
                        answers.append(analyst.stdout.readline())
                if not all(answers or [analyst.stdout.readline() for analyst in analysts]):
                    raise kit.HarnessError("a call raised")
                if missing := {f"new{i}" for i in range(4)} - set(xr.open_zarr(store, chunks=None)):
                    return f"all four calls returned, but store {number} lacks {missing}"
        finally:
            [analyst.kill() for analyst in analysts]


if __name__ == "__main__":
    main(check)
