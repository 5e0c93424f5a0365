"""A cluster that is moved to new disks is refused, "for its detached jobs", though the copies have them all.

The scheduler stops cleanly with one finished job. Its folder and its mirror are copied with `cp -a`, and it is started on the copies.
The state now counts as a copy, and the old mirror as left out with a job. Nobody looks whether the state has that job too.

--killed copies only the state, after a crash, and leaves the mirror out. --control moves the folders with `mv`.
"""

import os
import signal
import subprocess
import sys

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

KILLED = "--killed" in sys.argv


def shows_bug():
    with Cluster() as cluster:
        mirror, new = cluster.folder / "mirror", cluster.folder / "new"
        new.mkdir()
        cluster.start_scheduler("--state-mirror", mirror)
        cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
        cluster.stop_scheduler(signal.SIGKILL if KILLED else signal.SIGTERM)
        folders = [cluster.state] if KILLED else [cluster.file.parent, mirror]
        subprocess.run([*(["mv"] if CONTROL else ["cp", "-a"]), *folders, new], check=True)
        if not KILLED:
            cluster.file = new / "lab" / "cluster.json"
        options = ["--state-dir", new / "state"] if KILLED else ["--state-mirror", new / "mirror"]
        say((started := cluster.start_scheduler(*options, must=False)).log.read_text().strip())
        if started.poll() is not None:
            return True
        with tidegraph.Client(cluster.file, progress=False) as client:
            return client.job(job.id).result(30) != value


main(shows_bug)
