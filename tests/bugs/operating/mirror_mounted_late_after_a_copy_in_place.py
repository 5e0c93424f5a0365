"""A backup that is copied back over the cluster's folder passes for current, so the mirror's jobs are deleted (B10, B11).

The folder is copied while the scheduler is stopped, with no job. Later a detached job is confirmed. The state is lost, the backup is
put back with `cp -a`, and the scheduler starts before the mirror is mounted. The note of a clean stop is always written into one file,
and `cp` writes into it too, so the old note has the right stamp.

--killed leaves the first note as it is. --control removes the whole folder before copying. Needs root and `unshare`.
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
        remote, point, backup = (cluster.folder / name for name in ("remote", "mnt", "backup"))
        remote.mkdir(), point.mkdir()
        run = lambda *words: subprocess.run(words, check=True)
        run("mount", "--bind", remote, point)
        cluster.options = ["--state-mirror", point / "mirror"]
        try:
            cluster.start_scheduler()
            cluster.stop_scheduler()
            run("cp", "-a", cluster.file.parent, backup)
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            worker.kill()
            cluster.stop_scheduler(signal.SIGKILL if "--killed" in sys.argv else signal.SIGTERM)
            shutil.rmtree(cluster.file.parent if CONTROL else cluster.state)
            run("cp", "-aT", backup, cluster.file.parent)
            run("umount", "-l", point)
            early = cluster.start_scheduler(must=False)
            say("without the mirror:", early.log.read_text().strip())
            if early.poll() is None:
                cluster.stop_scheduler()
            run("mount", "--bind", remote, point)
            say("with it:", cluster.start_scheduler().log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error), "results left:", [*remote.rglob("results-*")])
                    return True
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
