"""J80 again, for the state itself: one start with another --state-dir forgets its mount, and confirmed jobs are then lost (B10, B11, D2).

The state's disk is late after a reboot, and the usual command is refused. There are no jobs, so the operator starts once without
--state-dir. The next start, with the usual command and the disk still away, is not refused. The mount later covers its jobs.

--storage does the same with --checkpoint-dir, and another such folder for one start. --control leaves out that one start. Needs root and `unshare`.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

STORAGE = "--storage" in sys.argv


def shows_bug():
    with Cluster() as cluster:
        disk, point = cluster.folder / "disk", cluster.folder / "mnt"
        disk.mkdir(), point.mkdir()
        mount = lambda: subprocess.run(["mount", "--bind", disk, point], check=True)
        unmount = lambda: subprocess.run(["umount", "-l", point], capture_output=True)
        usual = "--checkpoint-dir" if STORAGE else "--state-dir", point / "ours"
        try:
            mount()
            cluster.start_scheduler(*usual)
            cluster.stop_scheduler()
            unmount()
            if not CONTROL:
                cluster.start_scheduler(*["--checkpoint-dir", cluster.folder / "meanwhile"] * STORAGE)
                cluster.stop_scheduler()
            say((started := cluster.start_scheduler(*usual, must=False)).log.read_text().strip())
            if started.poll() is not None:
                return False
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            worker.kill()
            cluster.stop_scheduler()
            mount()
            say(cluster.start_scheduler(*usual).log.read_text().strip())
            cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(20) != value
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error))
                    return True
        finally:
            unmount()


main(shows_bug)
