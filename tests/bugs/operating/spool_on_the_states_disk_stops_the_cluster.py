"""One upload stops the whole cluster for good, if the spool is on the state's disk.

That is where deploy/systemd and deploy/kubernetes put it. The disk has 100 MB. Ada has one tiny detached
job, which is done. Bob scatters 150 MB, and goes. The state keeps a reserve and leaves his data unsaved, but
the spool takes every byte. The scheduler stands still until there is room, and only a step could free it.

Needs root and `unshare`. --control puts the spool on a disk of its own, of the same size.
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

BOB = """
import os, sys, tidegraph
with tidegraph.Client(sys.argv[1], progress=False) as client:
    print(client.submit(len, client.scatter(os.urandom(150_000_000))).result(10))
"""
ADA = """
import sys, tidegraph
with tidegraph.Client(sys.argv[1], progress=False) as client:
    print(client.job(sys.argv[2]).result(10), client.get({"x": (abs, -7)}, "x"))
"""


def attempt(script, *words):
    try:
        done = subprocess.run([sys.executable, "-c", script, *words], capture_output=True, text=True, timeout=15)  # fmt: skip
    except subprocess.TimeoutExpired:
        return "no answer in 15 s, killed"
    return done.stdout.strip() or done.stderr.strip().splitlines()[-1][:200]


def shows_bug():
    with Cluster() as cluster:
        disks = disk, other = cluster.folder / "disk", cluster.folder / "other"
        for each in disks:
            each.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", each], check=True)
        try:
            cluster.start_scheduler("--state-dir", disk / "state", "--spool-dir", other if CONTROL else disk)
            cluster.start_workers(2, "--memory-limit", "2GB")
            ada, bob = (cluster.file.with_name(f"{name}.json") for name in ("ada", "bob"))
            cluster.cli("user", "add", "ada", "-o", ada)
            cluster.cli("user", "add", "bob", "-o", bob)
            with tidegraph.Client(ada, progress=False) as client:
                (job := client.submit(abs, -1, detach=True)).result(30)
            say("Bob:", attempt(BOB, bob))
            began = time.monotonic()
            cluster.cli("user", "revoke", "bob")
            while time.monotonic() < began + 65:
                say("Ada:", answer := attempt(ADA, ada, job.id))
                if answer == "1 7":
                    return False
                time.sleep(10)
            say(cluster.status()["scheduler"]["state_error"])
            subprocess.run(f"df -h {disk}; du -sh {disk}", shell=True)
            return True
        finally:
            subprocess.run(["umount", "-l", *disks])


main(shows_bug)
