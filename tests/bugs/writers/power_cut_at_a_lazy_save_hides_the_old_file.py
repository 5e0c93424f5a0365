"""After a power cut at a lazy save, the next client does not put the old netCDF file back. Needs root.

`to_netcdf(compute=False)` over a finished file hides that as `previous`, and posts a notice by which the next client
restores it. Neither the notice's contents nor the skeleton are synced, so after a power cut both are empty, and the
old file stays hidden for good.

The data's disk is an ext4 image. The power cut is EXT4_IOC_SHUTDOWN without a flush, and SIGKILL of the client
and its children. With --during, the client's machine dies inside the call instead, and the disk loses nothing: there is
no notice yet, so the file reads as NaN, with no error. The control syncs the disk before the same power cut.
"""

import fcntl
import glob
import os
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

DURING = "--during" in sys.argv


def analyst(file, path, ready):
    import tidegraph

    with tidegraph.Client(file, progress=False):
        xr.Dataset({"v": ("t", da.arange(600.0, chunks=100))}).to_netcdf(path)
        new = xr.Dataset({"v": ("t", da.ones(600, chunks=100))})
        if DURING:
            new["grid"] = ("n", np.random.default_rng(0).random(3_000_000))
        _ = new.to_netcdf(path, compute=False, encoding={"grid": {"zlib": True}} if DURING else None)
        open(ready, "w").close()
        time.sleep(60)


def check(folder):
    def run(command):
        subprocess.run(command, shell=True, check=True, cwd=folder)

    run("mkdir disk; truncate -s 128M image; mkfs.ext4 -q image; mount -o loop image disk")
    path, ready = f"{folder}/disk/a.nc", f"{folder}/ready"
    try:
        with Cluster(folder, 1) as cluster:
            cluster.client().close()
            process = subprocess.Popen([sys.executable, __file__, "--analyst", cluster.file, path, ready, *sys.argv[1:]])
            try:
                if DURING:
                    kit.until(lambda: glob.glob(f"{folder}/disk/.a.nc.*/previous"), what="the save", step=0.002)
                    time.sleep(0.1)
                else:
                    kit.until(lambda: os.path.exists(ready), what="the lazy save")
                kit.send(kit.family(process.pid), signal.SIGSTOP)
                if DURING and os.path.exists(ready):
                    raise kit.HarnessError("the call had returned")
                if kit.CONTROL or DURING:
                    run("sync -f disk")
                handle = os.open(f"{folder}/disk", os.O_RDONLY)
                fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))
                os.close(handle)
            finally:
                cluster.kill(process)
            run("cp image copy; umount -l disk; mount -o loop copy disk")
            kept = glob.glob(f"{folder}/disk/.a.nc.*/previous")
            print(f"after the cut: {os.path.getsize(path)} bytes at the path, {len(kept)} previous file")
            with cluster.client():
                try:
                    with xr.open_dataset(path) as found:
                        got = found["v"].values
                    wrong = "" if got.tolist() == list(range(600)) else f"it reads as {got[:3]}"
                except Exception as error:
                    wrong = f"it cannot be read ({error!r:.70})"
            fate = "still hidden beside it" if any(map(os.path.exists, kept)) else "DELETED"
            return wrong and f"a save had returned, but {wrong}, and the old file is {fate}"
    finally:
        subprocess.run("umount -l disk", shell=True, cwd=folder, capture_output=True)


if __name__ == "__main__":
    if "--analyst" in sys.argv:
        analyst(*sys.argv[2:5])
    elif "--inside" not in sys.argv:
        if subprocess.run(["unshare", "--mount", "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])
    else:
        main(check)
