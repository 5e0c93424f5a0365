"""A start before the mirror's storage is mounted puts the mirror on the state's own disk, and nothing says so (B11, D8).

The scheduler has noted on which mount its mirror is. After a reboot that is not mounted. It makes a new mirror on the bare
mount point, forgets the mount, and reports no trouble. Jobs are confirmed with both copies on one disk. When that disk is
lost, which is what the mirror is for, they are too.

Needs root and `unshare`. --control has the storage mounted throughout. To refuse, or to say so in `status`, passes.
"""

import os
import shutil
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        local, remote = cluster.folder / "local", cluster.folder / "remote"
        (point := local / "mnt").mkdir(parents=True)
        remote.mkdir()
        mount = lambda: subprocess.run(["mount", "--bind", remote, point], check=True)
        unmount = lambda: subprocess.run(["umount", "-l", point], capture_output=True)
        cluster.options = ["--state-dir", local / "state", "--state-mirror", point / "mirror"]
        try:
            mount()
            cluster.start_scheduler()
            cluster.stop_scheduler()
            if not CONTROL:
                unmount()
            if (started := cluster.start_scheduler(must=False)).poll() is not None:
                return False
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(60)
            say(started.log.read_text().strip())
            say("trouble in status:", repr(trouble := cluster.status()["scheduler"]["state_error"]))
            if trouble:
                return False
            cluster.stop_scheduler()
            worker.kill()
            unmount()
            shutil.rmtree(local)  # the disk is replaced
            point.mkdir(parents=True)
            mount()
            say(cluster.start_scheduler().log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(60) != value
                except tidegraph.ClusterError as error:
                    say(repr(error))
                    return True
        finally:
            unmount()


main(shows_bug)
