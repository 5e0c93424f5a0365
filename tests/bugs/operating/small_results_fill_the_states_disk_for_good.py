"""One detached job with many small results stops the cluster for good, and a restart does not help.

The state is on a 100 MB disk of its own. Ada has one tiny detached job, which is done. Bob's detached job
returns 40,000 values of 3.5 kB. Those go to the state's log whether or not there is room, so the disk fills.
The scheduler stands still, and his job can no longer be cancelled. Only deleting the state ends it, and that
loses Ada's job (B4, B11, D8).

Needs root and `unshare`. --control returns the same bytes as 140 values of 1 MB.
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
count, size = map(int, sys.argv[2:])
with tidegraph.Client(sys.argv[1], progress=False) as client:
    graph = {("x", n): (os.urandom, size) for n in range(count)}
    print(client.submit(graph, list(graph), detach=True).id)
"""
ADA = """
import sys, tidegraph
with tidegraph.Client(sys.argv[1], progress=False) as client:
    print(client.job(sys.argv[2]).result(10), client.get({"x": (abs, -7)}, "x"))
"""


def attempt(*words):
    try:
        done = subprocess.run([sys.executable, *map(str, words)], capture_output=True, text=True, timeout=15)  # fmt: skip
    except subprocess.TimeoutExpired:
        return "no answer in 15 s, killed"
    return done.stdout.strip() or done.stderr.strip().splitlines()[-1][:200]


def shows_bug():
    with Cluster() as cluster:
        disk = cluster.folder / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk], check=True)
        cluster.options = ["--state-dir", disk / "state"]
        try:
            cluster.start_scheduler()
            cluster.start_workers(2)
            ada, bob = (cluster.file.with_name(f"{name}.json") for name in ("ada", "bob"))
            cluster.cli("user", "add", "ada", "-o", ada)
            cluster.cli("user", "add", "bob", "-o", bob)
            with tidegraph.Client(ada, progress=False) as client:
                (job := client.submit(abs, -1, detach=True)).result(30)
            say("Bob:", his := attempt("-c", BOB, bob, *((140, 1_000_000) if CONTROL else (40_000, 3500))))
            time.sleep(15)
            say("cancel:", attempt("-m", "tidegraph", "cancel", his, "--cluster-file", cluster.file))
            cluster.cli("user", "revoke", "bob")
            for _ in range(3):
                say("Ada:", answer := attempt("-c", ADA, ada, job.id))
                if answer == "1 7":
                    return False
                time.sleep(6)
            say(cluster.status()["scheduler"]["state_error"])
            cluster.stop_scheduler()
            again = cluster.start_scheduler(must=False)
            say("a restart:", again.log.read_text().strip().splitlines()[-1])
            time.sleep(6)
            say("Ada:", answer := attempt("-c", ADA, ada, job.id))
            subprocess.run(f"ls -l {disk}/state/*/", shell=True)
            return True
        finally:
            subprocess.run(["umount", "-l", disk])


main(shows_bug)
