"""Workers keep deleted files from being freed, so that making room on a full state disk does not end the standstill (D8, B4).

A large file lies beside the cluster file. Two clients use NumPy, so the worker preloads it, in a thread that Landlock
confines with a rule for each neighbour of a protected path. Later the disk fills. The operator deletes the large file,
but its room never comes back, no process shows it as open, and the scheduler goes on standing still. Stopping the worker frees it.

Needs root and `unshare`. --control has the file a folder further down, where it gets no rule of its own.
"""

import os
import shutil
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def use_numpy():
    import numpy

    return int(numpy.arange(4).sum())


def shows_bug():
    with Cluster() as cluster:
        lab = cluster.file.parent
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", lab], check=True)
        free = lambda: shutil.disk_usage(lab).free >> 20

        def works():
            try:
                with tidegraph.Client(cluster.file, progress=False) as client:
                    return client.submit(use_numpy, detach=True).result(20) == 6
            except (tidegraph.ClusterError, TimeoutError) as error:
                say(repr(error))

        try:
            (lab / "other").mkdir()
            (large := lab / ("other/old.nc" if CONTROL else "old.nc")).write_bytes(bytes(200 << 20))
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            for _ in range(4):
                if not works():
                    raise HarnessError("the cluster does not work")
                time.sleep(1)
            subprocess.run(f"cat /dev/zero > {lab}/other/filler", shell=True, capture_output=True)
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    client.submit(len, bytes(20_000), detach=True)
                except tidegraph.ClusterError as error:
                    say("while it is full:", repr(error))
                large.unlink()
                time.sleep(12)  # it tries a snapshot every 5 s
            say(f"12 s after deleting 200 MB, {free()} MB are free")
            if works():
                return False
            worker.kill()
            time.sleep(3)
            say(f"after the worker's end, {free()} MB are free")
            return True
        finally:
            subprocess.run(["umount", "-l", lab])


main(shows_bug)
