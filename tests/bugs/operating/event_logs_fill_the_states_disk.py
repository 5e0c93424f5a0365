"""The cluster's own event logs fill the state's disk, and then all work stops for good (L11, B4).

By default both are beside the cluster file. Spools and results leave the state some room, but logs grow to --log-limit
whatever is free. One finished detached job is kept, and ordinary graphs run. Once the logs have filled the disk, the
scheduler stands still, and nothing ever trims them. The disk is small here, so that this is quick.

Needs root and `unshare`. --control puts the logs on a disk of their own, which is as small, and fills too.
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


def megabytes(folder):
    return int(subprocess.run(["du", "-sm", folder], capture_output=True).stdout.split()[0])


def shows_bug():
    with Cluster() as cluster:
        lab = cluster.file.parent
        logs, disks = lab / "cluster-logs", [lab, *[lab / "cluster-logs"] * CONTROL]
        for disk in disks:
            disk.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "disk", disk], check=True)
        try:
            cluster.start_scheduler()
            cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                client.submit(abs, -1, detach=True).result(60)

                def works():
                    graph = {os.urandom(100).hex(): (abs, -n) for n in range(5000)}
                    try:
                        return sum(client.submit(graph, list(graph)).result(20)) == 12497500
                    except (tidegraph.ClusterError, TimeoutError) as error:
                        say(repr(error))

                end, rounds = time.monotonic() + 150, 0
                while (working := works()) and shutil.disk_usage(logs).free > 2 << 20 and megabytes(logs) < 58:
                    rounds += 1
                    if time.monotonic() > end:
                        say("the logs leave room:", megabytes(logs), "MB")
                        break
                working = working and all(works() for _ in range(10))
                say(f"after {rounds} graphs: logs {megabytes(logs)} MB, state {megabytes(cluster.state)} MB")
                if working:
                    return False
                time.sleep(15)  # it tries a snapshot every 5 s
                say("status:", cluster.status()["scheduler"]["state_error"])
                return not works()
        finally:
            subprocess.run(["umount", "-l", lab])


main(shows_bug)
