"""A state whose mirror stood in is resumed without that mirror, which then loses its confirmed jobs (B10, B11, D4).

The disk with the cluster file and the state (the default layout) turns read-only after an I/O error. The mirror stands in,
and a detached job is confirmed and finished there. The machine reboots, the disk is writable again, and the scheduler starts
before the mirror's storage is mounted. It resumes the old state, since the marks on that disk are as old. That makes the mirror's
the old copy, so the job is gone for good, also after a restart with the mirror mounted.

--control mounts the mirror first. Needs root, `unshare` and a loop device.
"""

import os
import signal
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        image, remote, point = (cluster.folder / name for name in ("disk.img", "remote", "mnt"))
        remote.mkdir(), point.mkdir()
        run = lambda *words: subprocess.run(words, check=True, capture_output=True)
        lab = cluster.file.parent
        run("truncate", "-s", "512M", image)
        run("mkfs.ext4", "-q", image)
        run("mount", "-o", "loop,errors=remount-ro", image, lab)
        run("mount", "--bind", remote, point)
        cluster.options = ["--state-mirror", point / "mirror"]
        try:
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                client.submit(len, "first").result(30)
                time.sleep(1)
                run("sync", "-f", lab)
                run("mount", "-o", "remount,abort", lab)
                until(lambda: "only in its mirror" in client.status().driver.state_error, 30, "the mirror to stand in")
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
                say("status:", client.status().driver.state_error)
            worker.send_signal(signal.SIGINT), worker.wait(30)
            cluster.stop_scheduler()
            run("umount", "-l", lab)
            run("cp", "--sparse=always", image, rebooted := cluster.folder / "rebooted.img")
            run("mount", "-o", "loop", rebooted, lab)
            if not CONTROL:
                run("umount", point)
                early = cluster.start_scheduler(must=False)
                say("without the mirror:", early.log.read_text().strip())
                run("mount", "--bind", remote, point)
                if early.poll() is None:
                    cluster.stop_scheduler()
            say("with the mirror:", cluster.start_scheduler().log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.ClusterError as error:
                    say(repr(error), "results left anywhere:", [*remote.rglob("results-*"), *lab.rglob("results-*")])
                    return True
        finally:
            for mounted in (lab, point):
                subprocess.run(["umount", "-l", mounted], capture_output=True)


main(shows_bug)
