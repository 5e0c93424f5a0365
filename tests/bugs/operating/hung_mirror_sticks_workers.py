"""Executors hang for good on the mirror's storage, which workers never use, and so do the jobs that they were given.

The storage stops answering while eight analysts' jobs run. The scheduler stands still, as documented, so the operator
restarts it without --state-mirror. The worker carries on and shows as active, but an executor that was starting is
stuck looking the old mirror up, and keeps its slot and task for ever (B4, B12).

--one hangs the storage on one worker's machine only. The scheduler and a second worker are well, and new jobs hang.
--control leaves the storage alone. Needs root, `unshare` and /dev/fuse. Takes 80 s.
"""

import os
import signal
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

ONE = "--one" in sys.argv


def submit(cluster, count):
    graph = {f"k{n}": (time.sleep, 0.05) for n in range(20)}
    for _ in range(count):
        with tidegraph.Client(cluster.file, progress=False) as client:
            yield client.submit(graph, list(graph), detach=True).id


def shows_bug():
    with Cluster("--no-compare-mounts") as cluster:
        (point := cluster.folder / "mnt").mkdir()
        cluster.start_scheduler("--state-mirror", point / "mirror")
        (worker,) = cluster.start_workers(1, prefix=["unshare", "-m"] * ONE)
        jobs = list(submit(cluster, 0 if ONE else 8))
        fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody ever answers
        options = f"fd={fd},rootmode=40000,user_id=0,group_id=0,allow_other"
        within = ["nsenter", f"--target={worker.pid}", "--mount"] * ONE
        try:
            if not CONTROL:
                mount = ["mount", "-i", "-t", "fuse", "-o", options, "nfs", point]
                subprocess.run([*within, *mount], pass_fds=[fd], check=True)
            if ONE:
                cluster.start_workers(1)
                jobs = list(submit(cluster, 8))
            else:
                time.sleep(5)
                cluster.stop_scheduler(signal.SIGKILL)
                cluster.start_scheduler()
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    for job in jobs:
                        client.job(job).result(70)
                except TimeoutError as error:
                    say(repr(error), cluster.cli("status").stdout)
                    return True
            return False
        finally:
            os.close(fd)
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
