"""One upload that does not fit on the state's disk stops the whole cluster for good.

The state is on a 100 MB tmpfs. Ada has one tiny detached job, which is done. Bob scatters 150 MB. The disk
fills, and since it has a confirmed job the scheduler stands still until a snapshot succeeds. But each
snapshot must hold Bob's data, and nothing that would drop it is acted on: not the end of his process, and
not an administrator's `cancel`. Nobody can compute or collect anything again (B4, B12, S1, D8).

Needs root and `unshare`. --control leaves out Ada's detached job.
"""

import os
import signal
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
    print(client.get({"x": (abs, -7)}, "x"))
"""


def attempt(script, file, seconds):
    try:
        done = subprocess.run([sys.executable, "-c", script, file], capture_output=True, text=True, timeout=seconds)  # fmt: skip
    except subprocess.TimeoutExpired:
        return f"no answer in {seconds} s, killed"
    return done.stdout.strip() or done.stderr.strip().splitlines()[-1][:200]


def shows_bug():
    with Cluster() as cluster:
        disk = cluster.folder / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk], check=True)
        try:
            cluster.start_scheduler("--state-dir", disk / "state")
            cluster.start_workers(2, "--memory-limit", "2GB")
            ada, bob = (cluster.file.with_name(f"{name}.json") for name in ("ada", "bob"))
            cluster.cli("user", "add", "ada", "-o", ada)
            cluster.cli("user", "add", "bob", "-o", bob)
            if not CONTROL:
                with tidegraph.Client(ada, progress=False) as client:
                    client.submit(abs, -1, detach=True).result(30)
            say("Bob:", attempt(BOB, bob, 15))
            began = time.monotonic()
            for job in [g for g in cluster.status()["graphs"] if g["user"] == "bob"]:
                try:
                    done = cluster.cli("cancel", job.get("job") or job["graph"], check=False, timeout=10)
                    say("cancel:", done.returncode, done.stdout.strip(), done.stderr.strip())
                except subprocess.TimeoutExpired:
                    say("cancel: no answer in 10 s")
            while time.monotonic() < began + 65:
                say("Ada:", answer := attempt(ADA, ada, 15))
                if answer == "7":
                    return False
                time.sleep(10)
            say(cluster.status()["scheduler"]["state_error"], "| workers:", len(cluster.status()["workers"]))
            cluster.stop_scheduler(signal.SIGKILL)
            again = cluster.start_scheduler("--state-dir", disk / "state", must=False)
            say("a restart:", "works" if again.poll() is None else again.log.read_text().strip().splitlines()[-1])  # fmt: skip
            return True
        finally:
            subprocess.run(["umount", "-l", disk])


main(shows_bug)
