"""An idle client stops a worker that can start no executor from handing tasks back, though a healthy one stands idle (B9, B12).

An analyst's home folder hangs on one worker's machine only. Bob ran something there earlier, and is still connected but does
nothing. Eve's tasks that go to that worker then wait for as long as the folder hangs, since Bob's idle executor counts as work
that a pause would stop.

--control has Bob disconnect first. Needs root, `unshare` and /dev/fuse.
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


def step(number):
    time.sleep(0.2)


def shows_bug():
    with Cluster("--no-compare-mounts") as cluster:
        (home := cluster.folder / "home").mkdir()
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "-o", home / "ada.json")
        for name in ("bob", "eve"):
            cluster.cli("user", "add", name, "-o", cluster.folder / f"{name}.json")
        (sick,) = cluster.start_workers(1, "--slots", 4, prefix=["unshare", "-m", "--propagation", "shared"])
        bob = tidegraph.Client(cluster.folder / "bob.json", progress=False)
        bob.submit(len, "abc").result(30)
        cluster.start_workers(1)
        if CONTROL:
            bob.close()
        time.sleep(2)
        fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody answers
        try:
            mount = ["mount", "-i", "-t", "fuse", "-o", f"fd={fd},rootmode=40000,user_id=0,group_id=0", "nfs", home]
            subprocess.run(["nsenter", f"--target={sick.pid}", "--mount", *mount], pass_fds=[fd], check=True)
            eve = tidegraph.Client(cluster.folder / "eve.json", progress=False, default=False)
            futures, began = eve.map(step, range(20)), time.monotonic()
            while (done := sum(x.done() for x in futures)) < 20 and time.monotonic() < began + 50:
                time.sleep(0.2)
            workers = [(x.state, x.assigned) for x in eve.status().cluster.workers]
            say(f"{done} of Eve's 20 tasks are done after {time.monotonic() - began:.0f} s", workers)
            return done < 20
        finally:
            os.close(fd)


main(shows_bug)
