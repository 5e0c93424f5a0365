"""J76 again, with no standby: a state is still restored from its mirror onto the bare mount point, and lost under the mount (B10, B11, D2).

By default the state was once moved to its disk in the usual way: copied there, and the disk mounted at the same path. So an old copy
lies under the mount. With --link there is none, but the start that lacks the disk names the state through a link.
As in J76, the mirror then fails, and after the next reboot both copies are old.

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
        disk, remote, here, there = folders = [cluster.folder / x for x in ("disk", "remote", "here", "there")]
        for folder in folders:
            folder.mkdir()
        cluster.options = ["--state-dir", here / "state", "--state-mirror", there / "mirror"]
        (link := cluster.folder / "link").symlink_to(here)
        jobs = []

        def boot(has_disk, has_mirror, *options):
            subprocess.run(["umount", "-l", here, there], capture_output=True)
            if has_disk:
                subprocess.run(["mount", "--bind", disk, here], check=True)
            if has_mirror:
                subprocess.run(["mount", "--bind", remote, there], check=True)
            say((started := cluster.start_scheduler(*options, must=False)).log.read_text().strip())
            return started.poll() is None

        def submit():
            with tidegraph.Client(cluster.file, progress=False) as client:
                say("status:", repr(client.status().driver.state_error))
                jobs.append(((job := client.submit(os.urandom, 100_000, detach=True)).id, job.result(30)))

        try:
            if "--link" not in sys.argv:
                boot(False, True)
                cluster.stop_scheduler()
                subprocess.run(["cp", "-a", here / "state", disk], check=True)
            boot(True, True)
            cluster.start_workers(1)
            submit()
            cluster.stop_scheduler()
            if boot(CONTROL, True, *["--state-dir", link / "state"] * ("--link" in sys.argv)):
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
