"""What workers saved without a scheduler is lost if the storage is away as one returns (B8, O3).

A site is shut down with SIGTERM, the scheduler first. The workers save a future and a persisted
value in --checkpoint-dir. At the next boot the scheduler starts before the mount, says so, and is
restarted once it is there. Both values are lost for good, though their packs were intact.

With --paused the scheduler is only paused during the drain, and the mount returns by itself.
In the control the storage stays. Needs root and ``unshare``.
"""

import os
import signal
import subprocess
import sys
import time
import zlib

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, PROMISE, main, say, send, wait_until, within
from kit.operating import Cluster
from readings import digest, readings

from tidegraph import Client

PAUSED = "--paused" in sys.argv


def check():
    with Cluster() as cluster:
        storage, remote = cluster.folder / "storage", cluster.folder / "remote"
        storage.mkdir(), remote.mkdir()
        mount = ["mount", "--bind", remote, storage]
        subprocess.run(mount, check=True)
        cluster.options = ["--checkpoint-dir", storage, "--checkpoint-seconds", "3600"]
        cluster.start_scheduler()
        old = cluster.start_workers(2, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            future, kept = client.submit(os.urandom, 100_000), readings().persist()
            reads = [lambda: client.submit(zlib.crc32, future).result(), lambda: digest(kept)]
            right = [read() for read in reads]
            if PAUSED:
                send(cluster.scheduler, signal.SIGSTOP)
            else:
                cluster.stop_scheduler()
            for worker in old:
                worker.terminate()
            say("the workers exit with", [worker.wait(60) for worker in old])
            say(len(list(remote.rglob("*.pack"))), "packs are on storage")

            if not CONTROL:
                subprocess.run(["umount", "--lazy", storage], check=True)
            if PAUSED:
                send(cluster.scheduler, signal.SIGCONT)
            else:
                say(cluster.start_scheduler().log.read_text().strip())
            cluster.start_workers(1)
            wait_until(lambda: len(cluster.status()["workers"]) == 1, 10)
            time.sleep(1)
            if not CONTROL:
                subprocess.run(mount, check=True)
            if not PAUSED:
                cluster.stop_scheduler()
                cluster.start_scheduler()
            if (found := [within(PROMISE, read) for read in reads]) != right:
                return f"the future and the persisted data gave {found!r}, and not {right}"


main(check)
