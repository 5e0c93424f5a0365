"""If the scheduler starts before its checkpoint storage is mounted, saved results are later lost.

As after a power cut, the scheduler comes up first, and makes --checkpoint-dir on the empty mount point.
From then on that folder makes missing storage look like deleted files.

The storage is then mounted and the scheduler restarted. A detached job is done and saved on the
storage, and its workers go. While the storage is unmounted for a moment, the job is collected. That should raise
and keep the job, as it does in the control, but it destroys the job (D4, D5, B11).

Needs root and `unshare`. --control has the storage mounted at the first start.
"""

import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def draw():
    return os.urandom(100_000)


def shows_bug():
    with Cluster() as cluster:
        server, point = cluster.folder / "server", cluster.folder / "mnt"
        server.mkdir()
        point.mkdir()
        mount = lambda: subprocess.run(["mount", "--bind", server, point], check=True)
        unmount = lambda: subprocess.run(["umount", "-l", point], capture_output=True)
        cluster.options = ["--checkpoint-dir", point / "checkpoints"]

        def collect():
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(40)
                except (tidegraph.ClusterError, tidegraph.TaskError) as error:
                    say(repr(error))

        try:
            if CONTROL:
                mount()
            cluster.start_scheduler()
            cluster.stop_scheduler()
            if not CONTROL:
                mount()
            cluster.start_scheduler()
            workers = cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(tidegraph.at_most_once(draw), detach=True)).result(30)
            for worker in workers:
                worker.kill()
            cluster.start_workers(1)
            time.sleep(2)
            say("on the storage:", [x.name for x in server.rglob("results-*")])
            unmount()
            collect()
            mount()
            say("the storage is back")
            return collect() != value
        finally:
            print(cluster.scheduler.log.read_text()[-1200:])
            unmount()


main(shows_bug)
