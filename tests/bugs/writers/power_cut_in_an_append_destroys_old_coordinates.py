"""A power cut during an append to Zarr destroys coordinates that an earlier job had written. Needs root and mkfs.xfs.

`to_zarr(append_dim=...)` has the client replace the coordinate's last chunk, which holds the old values too. Tidegraph renames the new
chunk into place unsynced, and syncs it only once the whole graph has finished. A power cut meanwhile leaves that chunk empty.

The data's disk is an XFS image (--ext4 for ext4, which by default flushes a file that is renamed over another). The power cut is the
shutdown ioctl without a flush, and SIGKILL of the client. The control syncs the disk before the same cut.
"""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import time

import dask.array as da
import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr

KIND = "ext4" if "--ext4" in sys.argv else "xfs"


def slow(block, ready):
    open(ready, "w").close()
    time.sleep(60)
    return block


def analyst(file, path, ready):
    import tidegraph

    with tidegraph.Client(file, progress=False):
        old = xr.Dataset({"v": ("t", da.arange(40.0, chunks=10))}, {"t": np.arange(100, 140)})
        old.to_zarr(path, encoding={"t": {"chunks": (1000,)}})
        new = da.ones(10, chunks=10).map_blocks(slow, ready, meta=np.empty(0))
        xr.Dataset({"v": ("t", new)}, {"t": np.arange(140, 150)}).to_zarr(path, append_dim="t")


def check(folder):
    def run(command):
        subprocess.run(command, shell=True, check=True, cwd=folder)

    if not shutil.which(f"mkfs.{KIND}"):
        raise kit.HarnessError(f"this needs mkfs.{KIND}")
    run(f"mkdir disk after; truncate -s 320M image; mkfs.{KIND} -q image; mount -o loop image disk")
    ready = f"{folder}/ready"
    try:
        with Cluster(folder, 1) as cluster:
            cluster.client().close()
            arguments = cluster.file, f"{folder}/disk/a.zarr", ready
            process = subprocess.Popen([sys.executable, "-W", "ignore", __file__, "--analyst", *arguments])
            try:
                kit.until(lambda: os.path.exists(ready), what="the append's task")
                time.sleep(1)
                kit.send(kit.family(process.pid), signal.SIGSTOP)
                if kit.CONTROL:
                    run("sync -f disk")
                handle = os.open(f"{folder}/disk", os.O_RDONLY)
                fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))
                os.close(handle)
            finally:
                cluster.kill(process)
        run(f"cp --sparse=always image copy; mount -o loop{',nouuid' * (KIND == 'xfs')} copy after")
        run("find after -type f -size 0 -not -path '*/.tidegraph-*' -printf 'empty: %p\\n'")
        try:
            found = xr.open_zarr(f"{folder}/after/a.zarr", chunks=None)
            times, values = found["t"].values[:40], found["v"].values[:40]
        except Exception as error:
            return f"the first save had returned, but the store cannot be opened: {error!r:.120}"
        is_right = times.tolist() == list(range(100, 140)) and values.tolist() == list(range(40))
        return not is_right and f"the first save had returned, but it reads as {times[:3]}, {values[:3]}"
    finally:
        subprocess.run("umount -l disk after", shell=True, cwd=folder, capture_output=True)


if __name__ == "__main__":
    if "--analyst" in sys.argv:
        analyst(*sys.argv[2:5])
    elif "--inside" not in sys.argv:
        if subprocess.run(["unshare", "--mount", "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])
    else:
        main(check)
