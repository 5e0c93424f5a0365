"""J75 again, if the last state's storage is mounted but fails, as when its server is down (B10, B11, D2).

The usual command is refused, so the operator starts with --no-state (or, with --elsewhere, without --state-dir). Were the storage not mounted,
that would be refused too. It starts without a word, and once the storage is back the real state is an old copy. Every job is lost.

--control has the storage not mounted instead. Needs root, `unshare` and /dev/fuse.
"""

import ctypes
import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def mount_with_no_server(point):
    device = os.open("/dev/fuse", os.O_RDWR)
    if ctypes.CDLL(None).mount(b"gone", bytes(point), b"fuse", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()):
        raise HarnessError("cannot mount")
    os.close(device)


def shows_bug():
    with Cluster() as cluster:
        disk, here = cluster.folder / "disk", cluster.folder / "here"
        disk.mkdir(), here.mkdir()
        usual = "--state-dir", here / "state"
        try:
            subprocess.run(["mount", "-t", "tmpfs", "disk", disk], check=True)
            subprocess.run(["mount", "--bind", disk, here], check=True)
            cluster.start_scheduler(*usual)
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            worker.kill()
            cluster.stop_scheduler()
            subprocess.run(["umount", "-l", here], check=True)
            if not CONTROL:
                mount_with_no_server(here)
            for options in usual, ["--no-state"] * ("--elsewhere" not in sys.argv):
                say((started := cluster.start_scheduler(*options, must=False)).log.read_text().strip())
                if started.poll() is None:
                    cluster.stop_scheduler()
            subprocess.run(["umount", "-l", here], capture_output=True)
            subprocess.run(["mount", "--bind", disk, here], check=True)
            say(cluster.start_scheduler(*usual).log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(20) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", here, disk], capture_output=True)


main(shows_bug)
