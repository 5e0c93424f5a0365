"""In a container, a job that finishes before --checkpoint-dir's storage is mounted cannot be collected once it is (B11, D5).

The volume is a bind mount, which is there whether or not the storage behind it is. The bare mount point passes for the storage, so the
results are saved there and not with the state, and nothing is said. After the next start the storage covers them.

--control mounts the storage in time. --plain has no volume, so that the missing mount is noticed. Needs root and `unshare`.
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


def run(*words):
    subprocess.run(words, check=True)


def shows_bug():
    with Cluster() as cluster:
        remote, bare, volume = folders = [cluster.folder / x for x in ("remote", "bare", "volume")]
        for folder in folders:
            folder.mkdir()
        cluster.options = ["--checkpoint-dir", volume]

        def start_container(behind):
            subprocess.run(["umount", "-l", volume], capture_output=True)
            if behind is remote or "--plain" not in sys.argv:
                run("mount", "--bind", behind, volume)
            say(cluster.start_scheduler().log.read_text().strip())

        try:
            start_container(remote)
            cluster.stop_scheduler()
            start_container(remote if CONTROL else bare)
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 1_000_000, detach=True)).result(30)
            worker.send_signal(signal.SIGINT), worker.wait(60)
            cluster.stop_scheduler()
            start_container(remote)
            cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", volume], capture_output=True)


main(shows_bug)
