"""A revoked analyst is let in again when a damaged list of users is replaced from a mirror that was away for the revocation (S2).

The scheduler ran as Eve was revoked and Bob was added, and wrote both in users-known.json beside the list. The start ignores that
sound and later copy, takes the mirror's older one, and then overwrites it.

--deleted deletes the list instead. --control leaves the mirror mounted. Needs root and `unshare`.
"""

import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def run(*words):
    subprocess.run(words, check=True)


def is_admitted(file):
    try:
        with tidegraph.Client(file, progress=False) as client:
            client.status()
        return True
    except (tidegraph.TidegraphError, OSError) as error:
        say(file.name, repr(error)[:200])
        return False


def shows_bug():
    with Cluster() as cluster:
        remote, point, eve, bob = (cluster.folder / x for x in ("remote", "mnt", "eve.json", "bob.json"))
        remote.mkdir(), point.mkdir()
        cluster.options = ["--state-mirror", point / "mirror"]
        try:
            run("mount", "--bind", remote, point)
            cluster.start_scheduler()
            cluster.cli("user", "add", "eve", "-o", eve)
            time.sleep(1)
            if not CONTROL:
                run("umount", "-l", point)
            cluster.cli("user", "revoke", "eve")
            cluster.cli("user", "add", "bob", "-o", bob)
            time.sleep(2)
            cluster.stop_scheduler()
            say("its own copy:", (cluster.state.parent / "users-known.json").read_text())
            users = cluster.state.parent / "users"
            users.unlink() if "--deleted" in sys.argv else users.write_bytes(b"")
            if not CONTROL:
                run("mount", "--bind", remote, point)
            started = cluster.start_scheduler(must=False)
            say(started.log.read_text().strip())
            if started.poll() is not None:
                return False
            say("Eve and Bob are admitted:", admitted := [is_admitted(eve), is_admitted(bob)])
            return admitted != [False, True]
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
