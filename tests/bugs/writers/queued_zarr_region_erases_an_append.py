"""A Zarr region write that waits for its turn erases an append that returned before it. No fault.

Three analysts call xarray's `to_zarr` on one store, a second or two apart, each in a process of their own:
ann corrects days 0-4 (slowly), bob appends days 15-19, and cy corrects days 10-14. The store has chunks of 10 days.
All three return, in that order. Cy's call opened the array before it waited, so its tasks have the old shape (15),
take days 10-14 for the whole last chunk, and replace that chunk: bob's days become NaN.
With --rewrite, bob replaces the store with mode="w" and another scale_factor, and cy's days are stored ten times too small.
The control makes the same calls in the same order, but each after the one before has returned.
"""

import os
import subprocess
import sys
import time

import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr

REWRITE = "--rewrite" in sys.argv
ANALYST = """
import os, sys, time, warnings, dask.array as da, numpy as np, xarray as xr, tidegraph
warnings.simplefilter("ignore")
file, user, store, gate, call = sys.argv[1:]
def slowly(block):
    open(gate + ".began", "w").close()
    while not os.path.exists(gate): time.sleep(0.05)
    return block
def days(n, value, slow=False):
    x = da.full(n, float(value), chunks=10)
    return xr.Dataset({"v": ("t", x.map_blocks(slowly, meta=np.empty(0)) if slow else x)})
with tidegraph.Client(file, user=user, progress=False):
    print("ready", flush=True); input()
    eval(call)
    print(user, "returned", file=sys.stderr, flush=True)
"""
PACKED = "{'v': dict(chunks=10, dtype='i4', scale_factor=%s, _FillValue=-1)}"
CALLS = {
    "ann": "days(5, 1, slow=True).to_zarr(store, region={'t': slice(0, 5)}, mode='a')",
    "bob": "days(5, 2).to_zarr(store, append_dim='t')",
    "cy": "days(5, 3).to_zarr(store, region={'t': slice(10, 15)}, mode='a')",
}
if REWRITE:
    CALLS["bob"] = f"days(15, 2).to_zarr(store, mode='w', encoding={PACKED % 0.01})"


def check(folder):
    store, gate = f"{folder}/days.zarr", f"{folder}/gate"
    encoding = eval(PACKED % 0.1) if REWRITE else {"v": {"chunks": 10}}
    xr.Dataset({"v": ("t", np.full(15, 9.0))}).to_zarr(store, encoding=encoding)
    with Cluster(folder, 2) as cluster:
        cluster.client().close()
        analysts = [
            subprocess.Popen([sys.executable, "-c", ANALYST, cluster.file, user, store, gate, call],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for user, call in CALLS.items()
        ]  # fmt: skip
        try:
            for analyst in analysts:
                analyst.stdout.readline()
            if kit.CONTROL:
                open(gate, "w").close()
            for analyst in analysts:
                asked = cluster.turns_asked()
                analyst.stdin.write(b"\n"), analyst.stdin.flush()
                kit.until(lambda: os.path.exists(gate + ".began"), what="ann's task")
                kit.until(lambda: cluster.turns_asked() >= asked + 2, what="its place in the queue", step=0.3)
                analyst.wait(60) if kit.CONTROL else time.sleep(3)
            open(gate, "w").close()
            if any([analyst.wait(60) for analyst in analysts]):
                if kit.CONTROL:
                    raise kit.HarnessError("a call raised")
                print("a call raised, which is loud")
                return None
        finally:
            [analyst.kill() for analyst in analysts]
    got = xr.open_zarr(store, chunks=None).v.values
    serial = np.repeat([2.0, 2, 3] if REWRITE else [1.0, 9, 3, 2], 5)
    return not np.allclose(got, serial) and f"all three returned, and the store has {got}, not {serial}"


if __name__ == "__main__":
    main(check)
