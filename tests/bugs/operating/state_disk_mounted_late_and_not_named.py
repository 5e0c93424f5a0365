"""While the state's disk is not mounted, a start without --state-dir is not refused, and every confirmed job is lost (B11, D2).

The documents say that a start with another state, or none, is refused while the last has a detached job, and so is one whose disk is not
mounted. Both together are not: it starts afresh without a word, and the real state is "an old copy" once it is back.

--no-state gives that option instead. --link keeps the same folder, but names it through a link. --mirror has the state's disk replaced
by an empty one, and leaves out the mirror that is not mounted. --control leaves the disk mounted. Needs root and `unshare`.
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
        remote, point = cluster.folder / "remote", cluster.folder / "mnt"
        remote.mkdir(), point.mkdir()
        (cluster.folder / "link").symlink_to(point)
        usual, other = ["--state-dir", point / "state"], ["--no-state"] * ("--no-state" in sys.argv)
        if "--link" in sys.argv:
            other = ["--state-dir", cluster.folder / "link" / "state"]
        if "--mirror" in sys.argv:
            usual = ["--state-mirror", point / "mirror"]
        try:
            run("mount", "--bind", remote, point)
            cluster.start_scheduler(*usual)
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(60)
            worker.send_signal(signal.SIGINT), worker.wait(60)
            cluster.stop_scheduler()
            if "--mirror" in sys.argv:
                run("rm", "-r", cluster.state)
            if not CONTROL:
                run("umount", "-l", point)
            started = cluster.start_scheduler(*other, must=False)
            say(started.log.read_text().strip())
            if started.poll() is None:
                cluster.stop_scheduler()
            if not CONTROL:
                run("mount", "--bind", remote, point)
            say(cluster.start_scheduler(*usual).log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(20) != value
                except (tidegraph.TidegraphError, LookupError) as error:
                    say(repr(error)[:300])
                    return True
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
