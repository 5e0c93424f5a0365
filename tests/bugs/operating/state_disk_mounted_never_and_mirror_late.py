"""Doing as the refusal of J76 says, "to catch up from the mirror", loses every job if the mirror is not mounted yet (B10, B11, D2).

After a reboot the state's disk is dead, and the mirror is late. The refusal speaks only of the state's disk, and says which file to delete to
catch up. That file also says where the mirror was mounted. So the next start begins afresh, and the mirror's copy is then an old one.

The operator here does whatever is said to make the state catch up. --same-disk first tries another folder on the bare mount point, and
--back returns to the usual one while it is still bare: both must be refused. --control has the mirror mounted in time. Needs root and `unshare`.
"""

import os
import re
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        disk, remote, here, there = folders = [cluster.folder / x for x in ("disk", "remote", "here", "there")]
        for folder in folders:
            folder.mkdir()
        cluster.options = ["--state-dir", here / "state", "--state-mirror", there / "mirror"]

        def start():
            """Whether it runs, after doing as any refusal says that promises to keep the jobs."""
            for _ in range(2):
                say(said := (started := cluster.start_scheduler(must=False)).log.read_text().strip())
                if started.poll() is None:
                    return True
                if advice := re.search(r"delete (\S+) to catch up", said):
                    os.unlink(advice[1])
                elif "--state-dir on another disk to catch up" in said:
                    cluster.options[1] = cluster.folder / "elsewhere"
                else:
                    return False

        def starts_in(state):
            started = cluster.start_scheduler("--state-dir", state, must=False)
            say(started.log.read_text().strip())
            return started.poll() is None

        try:
            subprocess.run(["mount", "--bind", disk, here], check=True)
            subprocess.run(["mount", "--bind", remote, there], check=True)
            start()
            cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            cluster.stop_scheduler()
            subprocess.run(["umount", "-l", here, *[there] * (not CONTROL)], check=True)
            if start():
                cluster.stop_scheduler()
            if not CONTROL:
                subprocess.run(["mount", "--bind", remote, there], check=True)
            if "--same-disk" in sys.argv and starts_in(here / "other"):
                return True
            if not start():
                raise RuntimeError("it does not start with its mirror mounted")
            if "--back" in sys.argv:
                cluster.stop_scheduler()
                if starts_in(here / "state"):
                    return True
                cluster.start_scheduler()
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(20) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", here, there], capture_output=True)


main(shows_bug)
