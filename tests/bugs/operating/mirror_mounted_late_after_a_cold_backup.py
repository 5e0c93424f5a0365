"""A backup with no job, taken of a stopped scheduler, is resumed without its mirror, whose jobs are then deleted (B10, B11).

The cluster's folder (cluster file and state) is copied while the scheduler is stopped. Later a detached job is confirmed. The
folder is lost and put back, and the scheduler starts before the mirror is mounted. The backup includes the note of a clean stop,
so the start is not refused, and the mirror's copy then counts as the old one.

--control copies the folder while the scheduler runs. Needs root and `unshare`.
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
        remote, point, backup = (cluster.folder / name for name in ("remote", "mnt", "backup"))
        remote.mkdir(), point.mkdir()
        run = lambda *words: subprocess.run(words, check=True)
        run("mount", "--bind", remote, point)
        cluster.options = ["--state-mirror", point / "mirror"]
        try:
            cluster.start_scheduler()
            if CONTROL:
                run("cp", "-a", cluster.file.parent, backup)
            cluster.stop_scheduler()
            if not CONTROL:
                run("cp", "-a", cluster.file.parent, backup)
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            worker.kill()
            cluster.stop_scheduler()
            shutil.rmtree(cluster.file.parent), backup.rename(cluster.file.parent)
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
