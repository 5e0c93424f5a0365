"""While one analyst's home folder hangs, any `user` command freezes every worker, which then lose all they hold.

Ada's issued file is in her home folder, whose server stops answering for 25 s. The operator runs `user cap`
for someone else. Each worker looks at her file on its event loop, stands still, and is given up. Bob's persisted
random bytes, which cannot be made again, are lost (B9, B11, B12).

--control leaves her folder alone. Needs root, `unshare` and /dev/fuse.
"""

import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        home = cluster.folder / "home"
        home.mkdir()
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "-o", home / "ada.json")
        cluster.cli("user", "add", "bob", "-o", bob := cluster.folder / "bob.json")
        cluster.cli("user", "add", "eve", "-o", cluster.folder / "eve.json")
        cluster.start_workers(2)
        with tidegraph.Client(bob, progress=False) as client:
            drawn = dask.delayed(os.urandom)(100_000).persist()
            before = drawn.compute()
            time.sleep(2)
            fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody answers
            options = f"fd={fd},rootmode=40000,user_id=0,group_id=0"
            if not CONTROL:
                command = ["mount", "-i", "-t", "fuse", "-o", options, "nfs", home]
                subprocess.run(command, pass_fds=[fd], check=True)
            try:
                time.sleep(1)
                cluster.cli("user", "cap", "eve", "--slots", "1", timeout=10)
                time.sleep(25)
                status = cluster.status()
                say("workers:", len(status["workers"]), "deaths:", status["deaths"])
            finally:
                if not CONTROL:
                    subprocess.run(["umount", "-l", "-c", home], timeout=5)
                os.close(fd)
            try:
                same = client.submit(drawn).result(40) == before
            except (tidegraph.ClusterError, tidegraph.TaskError, tidegraph.GraphLost) as error:
                say("Bob's array:", type(error).__name__, str(error)[:300])
                return True
            say("Bob's bytes are the same:", same)
            return not same or bool(status["deaths"])


main(shows_bug)
