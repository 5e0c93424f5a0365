"""After `to_zarr` has returned, a power cut loses its Dask-backed text variable. Needs root.

xarray computes a lazy variable of dtype object, and writes it from the client. Tidegraph syncs what the
client wrote only for variables that had no chunks, so these are never synced. The data's disk is an ext4 image, and the
power cut is EXT4_IOC_SHUTDOWN without a flush. With --cache, the write is Dask's `to_zarr` through a CacheStore,
which the client also makes and does not sync. The control has dtype U8, or no CacheStore, and the same power cut.
"""

import fcntl
import os
import struct
import subprocess
import sys

import dask.array as da
import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr
import zarr
from zarr.experimental.cache_store import CacheStore

CACHE = "--cache" in sys.argv


def check(folder):
    def run(command):
        subprocess.run(command, shell=True, check=True, cwd=folder)

    run("mkdir disk after; truncate -s 64M image; mkfs.ext4 -q image; mount -o loop image disk")
    try:
        names = np.array([f"st{i}" for i in range(600)], "U8" if kit.CONTROL else object)
        values = np.arange(1.0, 601)
        with Cluster(folder, 2) as cluster, cluster.client():
            lazy, path = da.from_array(values, 100), f"{folder}/disk/a.zarr"
            if CACHE:
                store = zarr.storage.LocalStore(path)
                store = store if kit.CONTROL else CacheStore(store, cache_store=zarr.storage.MemoryStore())
                lazy.to_zarr(zarr.create_array(store, name="v", shape=600, chunks=100, dtype="f8"))
            else:
                xr.Dataset({"v": ("t", lazy), "name": ("t", da.from_array(names, 100))}).to_zarr(path)
            handle = os.open(f"{folder}/disk", os.O_RDONLY)
            fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))
            os.close(handle)
        run("cp image copy; mount -o loop copy after")
        wrong = []
        for name, wanted in {"v": values, **({} if CACHE else {"name": names})}.items():
            try:
                got = zarr.open_array(f"{folder}/after/a.zarr/{name}", mode="r")[:]
                if got.tolist() != wanted.tolist():
                    wrong.append(f"{name} reads as {got[:3]}...")
            except Exception as error:
                wrong.append(f"{name} cannot be read: {error!r}")
        return wrong and f"to_zarr returned before the power cut, but {'; '.join(wrong)}"
    finally:
        subprocess.run("umount -l disk after", shell=True, cwd=folder, capture_output=True)


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        if subprocess.run(["unshare", "--mount", "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])
    main(check)
