"""One start while the cluster file's storage is not mounted destroys an intact state, with every confirmed job (B11, D7).

The cluster file is on shared storage, and the state on a quick local disk (--state-dir). A detached job is done. The
scheduler starts before the shared storage is mounted, makes new credentials on the bare mount point, and sets the state
aside as another cluster's. The operator mounts the storage and restarts. That start sets the empty newcomer aside, and
to make room for it deletes the real state, with the job's results.

Needs root and `unshare`. --control mounts the storage before that start.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        disk, point, state = cluster.folder / "shared", cluster.file.parent, cluster.folder / "state"
        disk.mkdir()
        mount = lambda: subprocess.run(["mount", "--bind", disk, point], check=True)
        unmount = lambda: subprocess.run(["umount", "-l", point], capture_output=True)
        results = lambda: [str(x.relative_to(state)) for x in state.rglob("results-*")]
        cluster.options = ["--state-dir", state]
        try:
            mount()
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(60)
            cluster.stop_scheduler()
            worker.kill()
            say("results on disk:", results())
            if not CONTROL:
                unmount()
            early = cluster.start_scheduler(must=False)
            say("first start:", early.log.read_text().strip(), results())
            if early.poll() is None:
                cluster.stop_scheduler()
            if not CONTROL:
                mount()
            say("second start:", cluster.start_scheduler().log.read_text().strip())
            say("results on disk:", results())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(60) != value
                except tidegraph.ClusterError as error:
                    say(repr(error))
                    return True
        finally:
            unmount()


main(shows_bug)
