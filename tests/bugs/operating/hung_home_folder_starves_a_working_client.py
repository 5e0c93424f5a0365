"""A client whose executor works gets nothing done, for as long as a home folder hangs, once a new client has come to its worker (B9, B12).

Bob makes one small call after another. A home folder hangs on the worker's machine, and Eve submits a few tasks, which all finish.
From the pause that this causes on, none of Bob's calls returns: each is given to an executor that cannot start.

--control leaves Eve out. Needs root, `unshare` and /dev/fuse.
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
        time.sleep(2)
        fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody answers
        try:
            mount = ["mount", "-i", "-t", "fuse", "-o", f"fd={fd},rootmode=40000,user_id=0,group_id=0", "nfs", home]
            subprocess.run(["nsenter", f"--target={sick.pid}", "--mount", *mount], pass_fds=[fd], check=True)
            time.sleep(4)  # the worker itself looks at that path now and then
            eve = tidegraph.Client(cluster.folder / "eve.json", progress=False, default=False)
            futures = [eve.submit(abs, number) for number in range(0 if CONTROL else 40)]
            began, calls = time.monotonic(), 0
            while time.monotonic() < began + 25:
                try:
                    bob.submit(abs, calls := calls - 1).result(32)
                except TimeoutError:
                    say(f"Bob's call {-calls} is not done after 32 s; {sum(x.done() for x in futures)} of Eve's are")
                    say(sick.log.read_text())
                    return True
                time.sleep(0.5)
            say(-calls, "calls", sum(x.done() for x in futures), sick.log.read_text().count("pauses"))
            return False
        finally:
            os.close(fd)


main(shows_bug)
