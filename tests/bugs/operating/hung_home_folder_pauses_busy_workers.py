"""While one analyst's home folder hangs, a new client's task pauses the whole worker, and others' running graphs stop (B12, L6).

Ada's issued file is in her home folder, whose server stops answering. Bob's graph is running, on executors that never touch it.
Eve connects and submits one task, whose new executor hangs as it hides Ada's file. That used to cost one slot. After 10 s the worker
now pauses, so Bob's graph stands still beside three idle slots for as long as the folder hangs. Each new client can stop one more worker.

--control has no new client. Needs root, `unshare` and /dev/fuse.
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
    with Cluster() as cluster:
        (home := cluster.folder / "home").mkdir()
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "-o", home / "ada.json")
        for name in ("bob", "eve"):
            cluster.cli("user", "add", name, "-o", cluster.folder / f"{name}.json")
        cluster.start_workers(1, "--slots", 4)
        bob = tidegraph.Client(cluster.folder / "bob.json", progress=False)
        futures = bob.map(step, range(2000))
        done = lambda: sum(future.done() for future in futures)
        time.sleep(4)
        fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody answers
        options = f"fd={fd},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "nfs", home], pass_fds=[fd], check=True)
        try:
            if not CONTROL:
                eve = tidegraph.Client(cluster.folder / "eve.json", progress=False, default=False)
                _kept = eve.submit(len, "abc")
            time.sleep(16)
            before = done()
            time.sleep(15)
            say("Bob's tasks in 15 s:", (progress := done() - before), [(x.state, x.assigned) for x in bob.status().cluster.workers])
            return not progress
        finally:
            subprocess.run(["umount", "-l", "-c", home], timeout=5)
            os.close(fd)


main(shows_bug)
