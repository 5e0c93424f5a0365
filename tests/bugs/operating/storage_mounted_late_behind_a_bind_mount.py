"""In a container, one start before the mirror's storage is mounted ends a finished job whose results only the mirror has (B11, D5).

A container's volume, like systemd's ReadWritePaths=, is a bind mount that is there whether or not the storage behind it is. The
machine reboots, and the scheduler starts with its usual command before that storage is mounted. The empty folder passes for the
mirror, and the first collection fails the job for good, though its file is sound.

--state has the state's own disk come late instead, with no mirror: every job is lost. --control mounts the storage in time.
Needs root and `unshare`.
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

STATE = "--state" in sys.argv


def shows_bug():
    with Cluster() as cluster:
        disk, remote, bare, volume = folders = [cluster.folder / x for x in ("disk", "remote", "bare", "volume")]
        for folder in folders:
            folder.mkdir()
        run = lambda *words: subprocess.run(words, check=True)
        run("mount", "-t", "tmpfs", "-o", "size=96m", "disk", disk)
        cluster.options = ["--state-dir", disk / "state", "--state-mirror", volume / "mirror"]
        if STATE:
            cluster.options = ["--state-dir", volume / "state"]

        def start_container(behind):
            subprocess.run(["umount", "-l", volume], capture_output=True)
            run("mount", "--bind", behind, volume)
            started = cluster.start_scheduler(must=False)
            say(started.log.read_text().strip())
            return started.poll() is None

        def collect(seconds):
            with tidegraph.Client(cluster.file, progress=False) as client:
                say("status:", repr(client.status().driver.state_error))
                try:
                    return client.job(job.id).result(seconds)
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error)[:300], [x.name for x in remote.rglob("results-*")])

        try:
            start_container(remote)
            first = cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 90_000_000, detach=True)).result(60)
            for worker in first:  # the whole cluster is stopped, as for a reboot
                worker.send_signal(signal.SIGINT), worker.wait(60)
            cluster.stop_scheduler()
            if start_container(remote if CONTROL else bare):
                cluster.start_workers(1)
                collect(10)
                cluster.stop_scheduler()
            start_container(remote)
            return collect(30) != value
        finally:
            subprocess.run(["umount", "-l", disk, volume], capture_output=True)


main(shows_bug)
