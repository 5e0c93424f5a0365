"""Every worker drains to ``--checkpoint-dir`` and exits, the storage loses power, and what the drain saved is lost.

A pack is synced under the name ``N.part``, and then renamed. Nobody syncs the rename, so the scheduler
records a pack that is still ``N.part`` once the power is back. A confirmed detached job fails, or with ``--future`` a future does.

The power cut is every process killed and an ext4 image, mounted with default options, shut down without a flush.
The state is on another disk. The control is the same, but with a `syncfs` just before the cut. Needs root and `unshare`.
"""

import ctypes
import fcntl
import glob
import os
import struct
import subprocess
import sys
import tempfile
import time
import zlib

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import dask
from kit import CONTROL, HarnessError, kill, main, until
from kit.core import Cluster

import tidegraph

SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


@tidegraph.at_most_once
def measure():
    return b"x" * 100_000


def use(value, folder):
    open(f"{folder}/begun", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return zlib.crc32(value)


def check(image, disk):
    with Cluster("--checkpoint-dir", disk, "--lease", "4") as cluster:
        (worker,) = cluster.add_workers(1, "--drain-grace", "4")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        if "--future" in sys.argv:
            future = client.submit(os.urandom, 100_000)
            expected = zlib.crc32(future.result(30))
        else:
            job = client.submit(dask.delayed(use)(dask.delayed(measure)(), cluster.shared), detach=True)
            until(lambda: os.path.exists(f"{cluster.shared}/begun"), 30, "the reader")
            expected = zlib.crc32(b"x" * 100_000)
        worker.terminate()
        worker.wait(30)
        if not cluster.status()["counters"].get("packs saved"):
            raise HarnessError("the drain saved nothing")
        print("before:", [os.path.basename(x) for x in glob.glob(f"{disk}/*/*/*")])

        kill(cluster.scheduler)
        handle = os.open(disk, os.O_RDONLY)
        if CONTROL:
            ctypes.CDLL(None).syncfs(handle)
        fcntl.ioctl(handle, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(handle)
        subprocess.run(["cp", "--sparse=always", image, f"{image}-after"], check=True)
        subprocess.run(["umount", "--lazy", disk], check=True)
        subprocess.run(["mount", "-o", "loop", f"{image}-after", disk], check=True)
        print("after:", [os.path.basename(x) for x in glob.glob(f"{disk}/*/*/*")])

        open(f"{cluster.shared}/go", "w").close()
        cluster.start_scheduler()
        cluster.spawn("worker", "--memory-limit", "1GB")
        cluster.await_scheduler()
        time.sleep(4)
        try:
            reader = client.submit(zlib.crc32, future) if "--future" in sys.argv else job
            return reader.result(35) != expected
        except tidegraph.SchedulerUnavailable:
            raise
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:250])
            return True


def scenario():
    with tempfile.TemporaryDirectory() as folder:
        image, disk = f"{folder}/image", f"{folder}/disk"
        with open(image, "wb") as file:
            file.truncate(64 << 20)
        os.mkdir(disk)
        subprocess.run(["mkfs.ext4", "-q", image], check=True)
        subprocess.run(["mount", "-o", "loop", image, disk], check=True)
        try:
            return check(image, disk)
        finally:
            subprocess.run(["umount", "--lazy", disk], capture_output=True)


main(scenario)
