"""Where a file system is mounted at two paths, tasks read the administrator's file and others' results, and status shows no gap (S5, S6).

The cluster's folder is a bind mount, as /home often is of /data/home, or a container's volume of a host's folder that
it also sees. Paths are hidden only under the name that was given. A task finds the other in /proc/self/mountinfo.

Needs root and `unshare`. --control has the one path only.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def look(folders):
    import glob

    found = {}
    for folder in folders:
        for file in [f"{folder}/cluster.json", *glob.glob(f"{folder}/*.private/state/*/results-*")]:
            try:
                with open(file, "rb") as opened:
                    found[file] = opened.read()
            except OSError:
                pass
    return found


def shows_bug():
    with Cluster() as cluster:
        (disk := cluster.folder / "data").mkdir()
        try:
            if not CONTROL:
                subprocess.run(["mount", "--bind", disk, cluster.file.parent], check=True)
            cluster.start_scheduler()
            for name in ("ada", "eve"):
                cluster.cli("user", "add", name, "-o", cluster.folder / f"{name}.json")
            cluster.start_workers(1)
            with tidegraph.Client(cluster.folder / "ada.json", progress=False) as client:
                secret = client.submit(os.urandom, 100_000, detach=True).result(60)
            with tidegraph.Client(cluster.folder / "eve.json", progress=False) as client:
                found = client.submit(look, [str(cluster.file.parent), str(disk)]).result(60)
            if str(cluster.file) in found:
                raise HarnessError("tasks are not confined here")
            say("eve read:", list(found), "with ada's result:", any(secret in x for x in found.values()))
            say("gaps in status:", gaps := cluster.status()["scheduler"]["unconfined"])
            return bool(found) and not any(str(disk) in gap for gap in gaps)
        finally:
            subprocess.run(["umount", "-l", cluster.file.parent], capture_output=True)


main(shows_bug)
