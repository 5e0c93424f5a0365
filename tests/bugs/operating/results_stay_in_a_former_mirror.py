"""A clean restart with another mirror, or none, loses the jobs whose results only the former mirror has (B11, D2, D5).

The state's disk has no room for a detached job's results, so they go to the mirror alone, and the cluster is then stopped. The operator
restarts with a new --state-mirror. Nothing is refused or said, and the first collection fails the job for good, though its file is
sound in the former mirror. Going back to that does not help. No worker or disk fails.

--none leaves the option out instead. --control keeps the mirror. Needs root and `unshare`.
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


def shows_bug():
    with Cluster() as cluster:
        (disk := cluster.folder / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "disk", disk], check=True)
        cluster.options = ["--state-dir", disk / "state"]
        old = ["--state-mirror", cluster.folder / "mirror"]
        new = old if CONTROL else [] if "--none" in sys.argv else ["--state-mirror", cluster.folder / "new"]

        def collect(seconds):
            with tidegraph.Client(cluster.file, progress=False) as client:
                say("status:", repr(client.status().driver.state_error))
                try:
                    return client.job(job.id).result(seconds)
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error)[:300], [str(x) for x in cluster.folder.rglob("results-*")])

        try:
            cluster.start_scheduler(*old)
            first = cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 90_000_000, detach=True)).result(60)
            for worker in first:  # the whole cluster is stopped, as for a reboot
                worker.send_signal(signal.SIGINT), worker.wait(60)
            cluster.stop_scheduler()
            if (started := cluster.start_scheduler(*new, must=False)).poll() is None:
                say(started.log.read_text().strip())
                cluster.start_workers(1)
                collect(10)
                cluster.stop_scheduler()
            cluster.start_scheduler(*old)
            return collect(30) != value
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(shows_bug)
