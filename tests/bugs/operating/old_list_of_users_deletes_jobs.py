"""An old list of users that comes back under a running scheduler destroys confirmed jobs, in spite of the mirror (B10, B11, S3).

The cluster file is on shared storage. The state is on a local disk, and has a mirror. The shared storage is put back from
a backup, which is from before ada was added and eve was revoked. A scheduler that starts on that catches up from its
mirror. One that is running takes it for a revocation: it deletes ada's finished job from the state and the mirror, lets
eve in again, and overwrites the mirror's newer list with the older one.

--control stops the scheduler for the restore.
"""

import os
import shutil
import time

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        folder = cluster.folder
        cluster.options = ["--state-dir", folder / "state", "--state-mirror", folder / "mirror"]
        cluster.options += ["--log-dir", folder / "logs"]
        cluster.start_scheduler()
        cluster.start_workers(1)
        cluster.cli("user", "add", "eve", "-o", folder / "eve.json")
        time.sleep(1)
        shutil.copytree(cluster.file.parent, folder / "backup")
        cluster.cli("user", "revoke", "eve")
        cluster.cli("user", "add", "ada", "-o", folder / "ada.json")
        with tidegraph.Client(folder / "ada.json", progress=False) as client:
            value = (job := client.submit(os.urandom, 100_000, detach=True)).result(60)
        time.sleep(1)
        if CONTROL:
            cluster.stop_scheduler()
        shutil.copytree(folder / "backup", cluster.file.parent, dirs_exist_ok=True)
        if not CONTROL:
            time.sleep(3)
            cluster.stop_scheduler()
        cluster.start_scheduler()
        users = [line.split()[0] for line in cluster.cli("user", "list").stdout.splitlines()]
        say("users:", users, "results on disk:", len([*folder.glob("**/results-*")]))
        try:
            with tidegraph.Client(folder / "ada.json", progress=False) as client:
                return client.job(job.id).result(60) != value or users != ["ada"]
        except tidegraph.ClusterError as error:
            say(repr(error))
            return True


main(shows_bug)
