"""A job is destroyed if its own results are damaged and it is collected before the mirror is mounted (B11, D5).

The scheduler starts before the mirror's storage, and `status` says so. The state's copy of a finished job's results is damaged, and the mirror's
is sound. A file that is missing from the bare mount point counts as missing for good, so the job runs again and fails.

--control mounts the mirror first. Needs root and `unshare`.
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
        remote, point = cluster.folder / "remote", cluster.folder / "mnt"
        remote.mkdir(), point.mkdir()
        (mount := lambda: subprocess.run(["mount", "--bind", remote, point], check=True))()
        cluster.options = ["--state-mirror", point / "mirror"]

        def collect(seconds):
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(seconds)
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error)[:200])

        try:
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            worker.kill()
            cluster.stop_scheduler()
            with next(cluster.state.rglob("results-*")).open("r+b") as file:
                file.seek(5000), file.write(b"damage")
            if not CONTROL:
                subprocess.run(["umount", "-l", point], check=True)
                if cluster.start_scheduler(must=False).poll() is None:
                    cluster.start_workers(1)
                    collect(10)
                    cluster.stop_scheduler()
                mount()
            cluster.start_scheduler()
            return collect(30) != value
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
