"""A mirror that is not mounted, and is named through a link, passes for an empty one, which ends the job whose results only it has (B11, D5).

It is the same folder, so the start is not refused as one without it. But its mount was noted under the other spelling, so the mirror is made
anew on the bare mount point. Nothing is said, and the first collection fails the job for good.

--control keeps the spelling. Needs root and `unshare`.
"""

import os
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
        disk, remote, point = (cluster.folder / name for name in ("disk", "remote", "mnt"))
        disk.mkdir(), remote.mkdir(), point.mkdir()
        (link := cluster.folder / "link").symlink_to(point)
        run = lambda *words: subprocess.run(words, check=True)
        run("mount", "-t", "tmpfs", "-o", "size=96m", "disk", disk)
        run("mount", "--bind", remote, point)
        cluster.options = ["--state-dir", disk / "state"]
        mirror = ["--state-mirror", point / "mirror"]

        def collect(seconds):
            with tidegraph.Client(cluster.file, progress=False) as client:
                say("status:", repr(client.status().driver.state_error))
                try:
                    return client.job(job.id).result(seconds)
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error)[:300], [x.name for x in remote.rglob("results-*")])

        try:
            cluster.start_scheduler(*mirror)
            first = cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 90_000_000, detach=True)).result(60)
            for worker in first:  # the whole cluster is stopped, as for a reboot
                worker.send_signal(signal.SIGINT), worker.wait(60)
            cluster.stop_scheduler()
            run("umount", "-l", point)
            started = cluster.start_scheduler(*(mirror if CONTROL else ["--state-mirror", link / "mirror"]), must=False)
            say(started.log.read_text().strip())
            if started.poll() is None:
                cluster.start_workers(1)
                collect(10)
                cluster.stop_scheduler()
            run("mount", "--bind", remote, point)
            cluster.start_scheduler(*mirror)
            return collect(30) != value
        finally:
            subprocess.run(["umount", "-l", disk, point], capture_output=True)


main(shows_bug)
