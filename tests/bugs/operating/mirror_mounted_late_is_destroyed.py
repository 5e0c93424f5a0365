"""If the state is lost and the mirror's storage is mounted late, the scheduler starts afresh and then deletes the mirror.

The state's disk has been replaced. The scheduler starts before the mirror's mount, makes a mirror on the bare mount
point, and starts afresh without a word. Once the storage is mounted, the only copy of the confirmed job is deleted as
"older" (B10, B11). J32 guards only the state's own mount.

--control mounts the storage before that start. Needs root and `unshare`.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        disk, point = cluster.folder / "disk", cluster.folder / "mnt"
        disk.mkdir()
        point.mkdir()
        mount = lambda: subprocess.run(["mount", "--bind", disk, point], check=True)
        unmount = lambda: subprocess.run(["umount", "-l", point], capture_output=True)
        saved = lambda: [path.name for path in disk.rglob("results-*")]
        cluster.options = ["--state-mirror", point / "mirror"]
        try:
            mount()
            cluster.start_scheduler()
            cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            cluster.stop_scheduler(signal.SIGKILL)
            shutil.rmtree(cluster.state)
            if not CONTROL:
                unmount()
            early = cluster.start_scheduler(must=False)
            say("first start:", early.log.read_text().strip(), saved())
            time.sleep(1)
            if early.poll() is None:
                cluster.stop_scheduler()
            if not CONTROL:
                mount()
            say("with the mirror:", cluster.start_scheduler().log.read_text().strip(), saved())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.ClusterError as error:
                    say(repr(error))
                    return True
        finally:
            unmount()


main(shows_bug)
