"""Results that are saved while --checkpoint-dir is not mounted cannot be collected once it is (B11, D4).

The scheduler has used that storage before, and has no results there. After a reboot it starts before the storage is
mounted, and saves a detached job's results on the bare mount point. The mount then covers them.

Needs root and `unshare`. --control has the storage mounted throughout.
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
        disk, point = cluster.folder / "disk", cluster.folder / "mnt"
        disk.mkdir(), point.mkdir()
        mount = lambda: subprocess.run(["mount", "--bind", disk, point], check=True)
        unmount = lambda: subprocess.run(["umount", "-l", point], capture_output=True)
        cluster.options = ["--checkpoint-dir", point / "checkpoints"]
        try:
            mount()
            cluster.start_scheduler()
            cluster.stop_scheduler()
            if not CONTROL:
                unmount()
            say(cluster.start_scheduler().log.read_text().strip())
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(60)
            worker.kill()
            if not CONTROL:
                mount()
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(60) != value
                except (tidegraph.ClusterError, TimeoutError) as error:
                    say(repr(error))
                    return True
        finally:
            unmount()


main(shows_bug)
