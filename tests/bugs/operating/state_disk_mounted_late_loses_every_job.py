"""One start while --state-dir's disk is not mounted loses every confirmed job, though the state is intact.

A detached job is done. The state's disk is away when the scheduler starts (boot order, or a restart by systemd
two seconds after the disk went). It makes the folder on the bare mount point, and starts afresh with no warning.
The operator notices, mounts the disk, and restarts. Now the real state "is an old copy", and is set aside, though
nothing ran meanwhile (D7, B11).

Needs root and `unshare`. --control mounts the disk before that start.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        disk, point = cluster.folder / "disk", cluster.folder / "mnt"
        disk.mkdir()
        point.mkdir()
        mount = lambda: subprocess.run(["mount", "--bind", disk, point], check=True)
        unmount = lambda: subprocess.run(["umount", "-l", point], capture_output=True)
        cluster.options = ["--state-dir", point / "tidegraph" / "state"]
        try:
            mount()
            cluster.start_scheduler()
            cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            cluster.stop_scheduler()
            if not CONTROL:
                unmount()
            early = cluster.start_scheduler(must=False)
            say("without the disk:" * (not CONTROL), early.log.read_text().strip())
            if early.poll() is None:
                cluster.stop_scheduler()
            if not CONTROL:
                mount()
            say("with it:", cluster.start_scheduler().log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.ClusterError as error:
                    say(repr(error))
                    return True
        finally:
            unmount()


main(shows_bug)
