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

# It rehearses first, so that the limits below time the turn, and not the imports of three programs.
OTHER = """
import sys, tidegraph, xarray
with tidegraph.Client(sys.argv[1], progress=False):
    threes = xarray.Dataset({"a": ("x", [3, 3])}).chunk(1)
    threes.to_zarr("rehearsal.zarr")
    print("ready", flush=True)
    input()
    threes.to_zarr(sys.argv[2], mode="w")
"""


def slowly(block, gate):
    while not os.path.exists(gate):  # so that the result is dropped before the write ends
        time.sleep(0.05)
    time.sleep(1)
    return block


def check(folder):
    wrong, read = [], []
    path, gate = os.path.join(folder, "a.zarr"), os.path.join(folder, "gate")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": folder}
    with (
        Cluster(folder, 2) as cluster,
        subprocess.Popen([sys.executable, "-c", OTHER, cluster.file, path], **pipes) as other,
    ):
        client = cluster.client()
        if other.stdout.readline() != "ready\n":
            raise kit.HarnessError("the other client did not start")
        twos = da.full(2, 2, chunks=1).map_blocks(slowly, gate, meta=np.empty(0, int))
        write = xr.Dataset({"a": ("x", twos)}).to_zarr(path, compute=False)
        kept = client.persist(write, wait=False)
        if not kit.CONTROL:
            del kept
        open(gate, "w").close()
        reader = threading.Thread(
            target=lambda: read.extend(xr.open_zarr(path).a.values.tolist()), daemon=True
        )
        reader.start()
        reader.join(15)
        if reader.is_alive():
            wrong.append(f"a read hangs, and the store has {stored(path)} for [2, 2]")
        elif read != [2, 2]:
            wrong.append(f"a read gave {read} for [2, 2]")
        try:
            other.communicate("\n", timeout=30)
        except subprocess.TimeoutExpired:
            other.kill()
            wrong.append("another client's write hangs")
        else:
            if other.returncode or stored(path) != [3, 3]:
                wrong.append(f"another client exited {other.returncode}, and left {stored(path)}")
    return "; ".join(wrong)


def stored(path):
    return xr.open_zarr(path, chunks=None).a.values.tolist()


if __name__ == "__main__":
    main(check)
