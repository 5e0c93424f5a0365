"""A state whose disk is not mounted is restored from its mirror onto the bare mount point, and is lost under the mount (B10, B11, D2).

After a reboot the state's disk is not mounted. The start is not refused: the state catches up from the mirror, on the bare mount point,
which is noted as its home. The mirror then fails, and the operator reboots, after which all is mounted. Both copies are now old, so the
scheduler starts afresh, and a job that had been confirmed before any of this is lost too.

--volume has the state behind a bind mount: then that last start is refused for good, as "not mounted".
--standby starts with that option, and --other-host gives the start that lacks the disk another machine's name.
--control mounts the disk in time. Needs root and `unshare`.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        disk, remote, bare, here, there = folders = [cluster.folder / x for x in ("disk", "remote", "bare", "here", "there")]
        for folder in folders:
            folder.mkdir()
        cluster.options = ["--state-dir", here / "state", "--state-mirror", there / "mirror"]
        cluster.options += ["--standby"] * ("--standby" in sys.argv)
        jobs = []

        def boot(has_disk, has_mirror):
            subprocess.run(["umount", "-l", here, there], capture_output=True)
            if has_disk or "--volume" in sys.argv:
                subprocess.run(["mount", "--bind", disk if has_disk else bare, here], check=True)
            if has_mirror:
                subprocess.run(["mount", "--bind", remote, there], check=True)
            is_other = "--other-host" in sys.argv and not has_disk
            naming = "import os, socket, sys; socket.sethostname('another'); os.execv(sys.argv[1], sys.argv[1:])"
            prefix = ["unshare", "--uts", sys.executable, "-c", naming] * is_other
            say((started := cluster.start_scheduler(must=False, prefix=prefix)).log.read_text().strip())
            return started.poll() is None

        def submit():
            with tidegraph.Client(cluster.file, progress=False) as client:
                say("status:", repr(client.status().driver.state_error))
                jobs.append(((job := client.submit(os.urandom, 100_000, detach=True)).id, job.result(30)))

        try:
            boot(True, True)
            cluster.start_workers(1)
            submit()
            cluster.stop_scheduler()
            if boot(CONTROL, True):
                submit()
                subprocess.run(["umount", "-l", there], check=True)
                submit()
                cluster.stop_scheduler()
            if not boot(True, True):
                return True
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return any(client.job(job).result(20) != value for job, value in jobs)
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", here, there], capture_output=True)


main(shows_bug)
