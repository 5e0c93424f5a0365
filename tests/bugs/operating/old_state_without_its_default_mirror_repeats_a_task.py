"""A scheduler whose disk was rolled back does not wait for its default mirror (B7, B8, W2).

The cluster's folder is put back from a backup, in place, and the scheduler starts before
``--checkpoint-dir`` is mounted. It resumes the old state, and starts an ``at_most_once`` task a
second time. The next start has the mount, and deletes the intact mirror and a newer job's results.

It should refuse to start, or catch up. In the control the storage is mounted in time.
Needs root and ``unshare``.
"""

import os
import shutil
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, kill, main, say, wait_until, within
from kit.operating import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded


@tidegraph.at_most_once
def post(ledger):
    with unrecorded(), open(ledger, "a") as file:
        file.write("posted\n")


def check():
    with Cluster() as cluster:
        server, point, backup = (cluster.folder / x for x in ("server", "shared", "backup"))
        ledger = cluster.work / "ledger"

        def mount():
            subprocess.run(["mount", "--bind", server, point], check=True)

        def posts():
            return len(ledger.read_text().split())

        server.mkdir()
        point.mkdir()
        mount()
        try:
            cluster.options = ["--checkpoint-dir", point / "checkpoints"]
            cluster.start_scheduler()
            with tidegraph.Client(cluster.file, progress=False) as client:
                old = client.submit(post, str(ledger), detach=True).id
            cluster.stop_scheduler()
            shutil.copytree(cluster.file.parent, backup)

            cluster.start_scheduler()
            workers = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                client.job(old).result(60)
                new = client.submit(os.urandom, 1 << 20, detach=True)
                right = new.result(60)
            kill(cluster.scheduler, *workers)

            for newer in cluster.state.glob("epoch-*"):  # as ``rsync --delete`` does
                shutil.rmtree(newer)
            shutil.copytree(backup, cluster.file.parent, dirs_exist_ok=True)
            if not CONTROL:
                subprocess.run(["umount", point], check=True)
            if cluster.start_scheduler(must=False).poll() is None:
                workers = cluster.start_workers(1)
                wait_until(lambda: posts() > 1, 6)
                cluster.stop_scheduler()
                kill(*workers)
            if not CONTROL:
                mount()
            cluster.start_scheduler()
            cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                found = within(60, lambda: client.job(new.id).result())
            say("files of results on storage:", len(list(server.rglob("results-*"))))
            if posts() > 1 or found != right:
                return f"the task ran {posts()} times; the newer job gave {found!r:.200}"
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(check)
