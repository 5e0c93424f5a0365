"""After one start without its mirror, the mirror is made on its bare mount point, and `status` says nothing (B11; operating.md: "not mounted where it was").

After a crash the mirror is not mounted. The refusal says to start without --state-mirror, and the operator does. That forgets its mount.
At the next start, with the usual command, both copies are on the state's disk. A job is confirmed, and goes with that disk.

--link then names it through a link. --control mounts the mirror before that start. Needs root and `unshare`.
"""

import os
import shutil
import signal
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        remote, there = cluster.folder / "remote", cluster.folder / "there"
        remote.mkdir(), there.mkdir()
        mirror = "--state-mirror", there / "mirror"
        try:
            subprocess.run(["mount", "--bind", remote, there], check=True)
            cluster.start_scheduler(*mirror)
            cluster.stop_scheduler(signal.SIGKILL)
            subprocess.run(["umount", "-l", there], check=True)
            say(cluster.start_scheduler(*mirror, must=False).log.read_text())
            cluster.cli("give-up", there / "mirror")
            cluster.start_scheduler()
            cluster.stop_scheduler()
            if "--link" in sys.argv:
                (link := cluster.folder / "link").symlink_to(there)
                mirror = "--state-mirror", link / "mirror"
            if CONTROL:
                subprocess.run(["mount", "--bind", remote, there], check=True)
            cluster.start_scheduler(*mirror)
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
                say("status:", repr(warning := client.status().driver.state_error))
            if warning:
                return False
            worker.kill()
            cluster.stop_scheduler()
            subprocess.run(["umount", "-l", there], capture_output=True)
            for on_the_states_disk in (cluster.state, there / "mirror"):
                shutil.rmtree(on_the_states_disk, ignore_errors=True)
            subprocess.run(["mount", "--bind", remote, there], check=True)
            say(cluster.start_scheduler(*mirror).log.read_text())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(20) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", there], capture_output=True)


main(shows_bug)
