"""`sudo tidegraph user revoke ada` says "Revoked ada.", and she goes on running code (S3, O4).

The scheduler runs as a user of its own, as in deploy/systemd. Root's command replaces the `users` file with one that
only root can read. The scheduler keeps its old list, and `status` says nothing. After a restart it admits no analyst at all.
`user add`, `user cap` and `worker-file` replace the file in the same way.

Needs root, and /usr/bin/python3 of the venv's version, for the other user. --control revokes as the scheduler's user.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph

import sysconfig

SERVICE = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "/usr/bin/python3", "-P", "-m", "tidegraph"]
ENV = {"HOME": "/nonexistent", "PYTHONPATH": f"{Path(tidegraph.__file__).parents[1]}:{sysconfig.get_path('purelib')}"}


def shows_bug():
    with Cluster() as cluster:
        for folder in (cluster.folder, *cluster.folder.iterdir()):
            os.chown(folder, 65534, 65534)
        where = ["--cluster-file", cluster.file]

        def start():
            scheduler = cluster.spawn("scheduler", [*SERVICE, "scheduler", *where], ENV)
            until(lambda: cluster.is_up(scheduler), 60, "the scheduler")
            return scheduler

        def run(command, *words):
            subprocess.run([*command, *words, *where], check=True, env=os.environ | ENV, cwd=cluster.work)

        def admitted(name):
            command = [*TIDEGRAPH, "jobs", "--cluster-file", cluster.work / f"{name}.json"]
            return subprocess.run(command, capture_output=True).returncode == 0

        scheduler = start()
        run(SERVICE, "user", "add", "ada")
        run(SERVICE, "user", "add", "bob")
        if not admitted("ada"):
            raise HarnessError("ada was never admitted")
        run(SERVICE if CONTROL else TIDEGRAPH, "user", "revoke", "ada")
        time.sleep(3)
        say("3 s later, ada is admitted:", ada := admitted("ada"))
        scheduler.terminate()
        scheduler.wait(30)
        start()
        say("after a restart, bob is admitted:", bob := admitted("bob"))
        return ada or not bob


main(shows_bug)
