"""A power cut loses stores that were reported done: to Icechunk, a ZipStore, an open handle. Needs root.

Nothing synced them. The data's disk is an ext4 image, and the power cut is EXT4_IOC_SHUTDOWN without a flush.
The control syncs that disk first.
"""

import fcntl
import os
import struct
import subprocess
import sys

import dask.array as da
import h5py
import icechunk
import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr
import zarr
from icechunk.xarray import to_icechunk

VALUES = np.arange(1.0, 6001)


def write(disk):
    lazy = da.from_array(VALUES, 1000)
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(f"{disk}/ice"))
    session = repository.writable_session("main")
    to_icechunk(xr.Dataset({"v": ("t", lazy)}, {"t": VALUES}), session)
    session.commit("values")
    with zarr.storage.ZipStore(f"{disk}/a.zip", mode="a") as store:
        lazy.to_zarr(zarr.create_array(store, shape=6000, chunks=1000, dtype="f8"))
    with h5py.File(f"{disk}/a.h5", "w") as file:
        da.store(lazy, file.create_dataset("v", 6000, "f8"))
    da.store(lazy, np.lib.format.open_memmap(f"{disk}/a.npy", "w+", "f8", (6000,)))


def from_icechunk(disk, name):
    repository = icechunk.Repository.open(icechunk.local_filesystem_storage(f"{disk}/ice"))
    return zarr.open_array(repository.readonly_session("main").store, path=name, mode="r")[:]


READERS = {
    "Icechunk's values": lambda disk: from_icechunk(disk, "v"),
    "Icechunk's coordinate": lambda disk: from_icechunk(disk, "t"),
    "the ZipStore": lambda disk: zarr.open_array(zarr.storage.ZipStore(f"{disk}/a.zip"), mode="r")[:],
    "the HDF5 file": lambda disk: h5py.File(f"{disk}/a.h5")["v"][:],
    "the memmap": lambda disk: np.load(f"{disk}/a.npy"),
}


def check(folder):
    def run(command):
        subprocess.run(command, shell=True, check=True, cwd=folder)

    icechunk.set_logs_filter("error")
    run("mkdir disk after; truncate -s 64M image; mkfs.ext4 -q image; mount -o loop image disk")
    try:
        with Cluster(folder, 2) as cluster, cluster.client():
            write(f"{folder}/disk")
            if kit.CONTROL:
                run("sync -f disk")
            handle = os.open(f"{folder}/disk", os.O_RDONLY)
            fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))
            os.close(handle)
        run("cp image copy; mount -o loop copy after")
        wrong = []
        for name, read in READERS.items():
            try:
                if not np.array_equal(got := read(f"{folder}/after"), VALUES):
                    wrong.append(f"{name} reads as {got[:3]}...")
            except Exception as error:
                wrong.append(f"{name} cannot be read: {error!r:.100}")
        return wrong and f"the writes returned before the power cut, but {'; '.join(wrong)}"
    finally:
        subprocess.run("umount -l disk after", shell=True, cwd=folder, capture_output=True)


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        if subprocess.run(["unshare", "--mount", "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])
    main(check)
