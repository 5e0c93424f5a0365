"""A Zarr append that fills its disk leaves the arrays long, so readers see fill values.

The undoing writes before it removes the append's own chunks, which would make room for it. The disk
is a small tmpfs in a mount namespace. In the control it has room, and a task raises.
"""

import contextlib
import os
import subprocess
import sys

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, say
from kit.writers import Cluster, main

WIDTH, BEFORE, ROUNDS = 2000, 30, 3


def checked(block, block_id=None):
    if CONTROL and block_id[0] == 5:
        raise OSError("a bad input")
    return block


def days(start, stop):
    values = da.random.default_rng(start).random((stop - start, WIDTH), chunks=(8, WIDTH))
    values = values.map_blocks(checked, meta=np.empty((0, 0)))
    return xr.Dataset({"v": (("t", "x"), values)}, {"t": np.arange(start, stop)})


def attempt(disk):
    days(0, BEFORE).to_zarr(store := os.path.join(disk, "days.zarr"))
    try:
        days(BEFORE, 130).to_zarr(store, append_dim="t", align_chunks=True)
        raise HarnessError("the append did not fail")
    except OSError as error:
        say(error)
    found = xr.load_dataset(store, engine="zarr").v
    empty = int(found.isnull().all("x").sum())
    return len(found) != BEFORE and f"it has {len(found)} days, not {BEFORE}, and {empty} are empty"


def check(folder):
    disks = [os.path.join(folder, f"disk{number}") for number in range(ROUNDS)]
    with contextlib.ExitStack() as stack:
        for number, disk in enumerate(disks):
            os.mkdir(disk)
            size = f"size={8000 if CONTROL else 1000 + 40 * number}k"
            subprocess.run(["mount", "-t", "tmpfs", "-o", size, "small", disk], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", disk])
        with Cluster(folder, 1) as cluster, cluster.client():
            return next(filter(None, map(attempt, disks)), None)


if "--inside" not in sys.argv:
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    if subprocess.run(["unshare", "--mount", *user, "true"], check=False).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--mount", *user, sys.executable, *sys.argv, "--inside"])
main(check)
