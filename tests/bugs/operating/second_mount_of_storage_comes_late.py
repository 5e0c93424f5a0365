"""A second mount of the checkpoint storage or the mirror, made while a worker runs, shows tasks others' results (S5, S6).

Eve's client is connected, and has run a task. The storage is then mounted at a second path too, as an automounter does.
Her next task, 3 s later, reads Ada's detached result there, and `status` shows no gap. The worker looks for new names of
every protected path but these.

--mirror does it with --state-mirror, which her task can also write to. --control makes the mount before the worker
starts. --at-once submits her task as soon as the mount is made. Needs root and `unshare`.
"""

import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def look(folder):
    import glob

    found = {}
    for file in glob.glob(f"{folder}/**/results-*", recursive=True):
        with open(file, "r+b") as opened:
            found[file] = opened.read()
    return found


def shows_bug():
    with Cluster() as cluster:
        (disk := cluster.folder / "storage").mkdir()
        (second := cluster.folder / "second").mkdir()
        subprocess.run(["mount", "--make-rshared", "/"], check=True)  # as systemd has it, but in our own namespace
        mount = lambda: subprocess.run(["mount", "--bind", disk, second], check=True)
        cluster.options = ["--state-mirror" if "--mirror" in sys.argv else "--checkpoint-dir", disk]
        try:
            if CONTROL:
                mount()
            cluster.start_scheduler()
            for name in ("ada", "eve"):
                cluster.cli("user", "add", name, "-o", cluster.folder / f"{name}.json")
            cluster.start_workers(1)
            with tidegraph.Client(cluster.folder / "ada.json", progress=False) as client:
                secret = client.submit(os.urandom, 100_000, detach=True).result(60)
            time.sleep(2)
            with tidegraph.Client(cluster.folder / "eve.json", progress=False) as client:
                if client.submit(look, str(disk)).result(60):
                    raise HarnessError("tasks are not confined here")
                if not CONTROL:
                    mount()
                if "--at-once" not in sys.argv:
                    time.sleep(3)
                found = client.submit(look, str(second)).result(60)
            say("eve opened to write:", list(found), "with ada's result:", any(secret in x for x in found.values()))
            say("gaps in status:", gaps := cluster.status()["scheduler"]["unconfined"])
            return bool(found) and not any(str(second) in gap for gap in gaps)
        finally:
            subprocess.run(["umount", "-l", second], capture_output=True)


main(shows_bug)
