"""The private folder is named after the path as typed, so a symlink to the cluster file gives another state and other users.

By default: a standby is given a symlink to the cluster file (`~/cluster.json -> /shared/lab/cluster.json`). It takes
over with an empty state and no users, silently; and going back to the real path sets the real state aside (D9, D2, B11).
--user: `user add` through the symlink says "Wrote ...", and the file that it wrote is refused.

--control uses the real path.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(2)
        (link := cluster.folder / "cluster.json").symlink_to(cluster.file)
        path = cluster.file if CONTROL else link
        if "--user" in sys.argv:
            ada = cluster.folder / "ada.json"
            subprocess.run([*TIDEGRAPH, "user", "add", "ada", "-o", ada, "--cluster-file", path], check=True)
            return subprocess.run([*TIDEGRAPH, "jobs", "--cluster-file", ada]).returncode != 0
        with tidegraph.Client(cluster.file) as client:
            job = client.submit(os.urandom, 100_000, detach=True)
            before = job.result(timeout=60)
        standby = cluster.spawn("standby", [*TIDEGRAPH, "scheduler", "--cluster-file", path, "--standby"])
        until(lambda: "standing by" in standby.log.read_text(), 30, "the standby")
        cluster.stop_scheduler()
        until(lambda: cluster.is_up(standby), 30, "the takeover")
        time.sleep(2)
        cluster.scheduler = standby
        cluster.stop_scheduler()
        say("back at the real path:", cluster.start_scheduler().log.read_text().splitlines()[0])
        with tidegraph.Client(cluster.file) as client:
            try:
                return client.job(job.id).result(timeout=30) != before
            except tidegraph.TidegraphError as error:
                say("the finished job gives", repr(error))
                return True


main(shows_bug)
