"""A detached job is refused for want of room, though the state's disk is nearly empty once ended graphs' data is dropped.

The state has a disk of 600 MB. Ordinary graphs with 40 MB of data each have run and ended. Then a detached
job with 40 MB is submitted. --control gives the disk 2 GB. Needs root and `unshare`.
"""

import os
import shutil
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        lab, refused = cluster.folder / "lab", 0
        size = "size=2000m" if CONTROL else "size=600m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "state", lab], check=True)
        try:
            cluster.start_scheduler()
            cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                for turn in range(12):
                    graph = dask.delayed(len)(os.urandom(40 << 20))
                    if turn < 6:
                        graph.compute()
                        continue
                    free = shutil.disk_usage(lab).free >> 20
                    try:
                        job = client.submit(graph, detach=True)
                        say(free, "MB free:", job.result(30))
                        job.cancel()
                    except tidegraph.ClusterError as error:
                        say(free, "MB free:", type(error).__name__, error)
                        refused += 1
        finally:
            subprocess.run(["umount", "-l", lab])
        return refused > 0


main(shows_bug)
