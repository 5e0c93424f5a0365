"""J44 again: a backup's copy of the mirror, on the bare mount point, passes for the mirror, and a confirmed job is lost (B10, B11, D2).

A cold backup of the machine takes in the mounted mirror too, as `tar` and `rsync` do. The machine's disk is lost, and the backup is put
back before the mirror is mounted. The start is not refused, `status` is clean, and the job that only the real mirror has is then deleted.

--control leaves the mirror out of the backup. Needs root and `unshare`.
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
        remote, point, backup = (cluster.folder / x for x in ("remote", "mnt", "backup.tar"))
        remote.mkdir(), point.mkdir()
        run = lambda *words: subprocess.run(words, check=True, cwd=cluster.folder)
        cluster.options = ["--state-mirror", point / "mirror"]
        try:
            run("mount", "--bind", remote, point)
            cluster.start_scheduler()
            cluster.stop_scheduler()
            run("tar", "cf", backup, "lab", *["mnt"] * (not CONTROL))
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            worker.kill()
            cluster.stop_scheduler()
            run("umount", "-l", point)
            shutil.rmtree(cluster.file.parent)
            run("tar", "xf", backup)
            say((started := cluster.start_scheduler(must=False)).log.read_text().strip())
            if started.poll() is None:
                say("status:", repr(cluster.status()["scheduler"]["state_error"]))
                cluster.stop_scheduler()
            run("mount", "--bind", remote, point)
            say(cluster.start_scheduler().log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(20) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error), "The mirror now has", [x.name for x in remote.glob("mirror/*/*")])
                    return True
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
