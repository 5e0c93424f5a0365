"""A standby whose machine has the mirror at the same path, but on another mount, exits instead of taking over (D9, B9).

The scheduler's machine mounts the shared folder. The standby runs on the file server, where that is a plain folder. Nothing is missing
on either. The scheduler is killed while a graph runs.

--storage has --checkpoint-dir there instead, and a finished job to collect. --control gives both machines the same mounts. Needs root and `unshare`.
"""

import os
import signal
import sys
import time

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph

STORAGE = "--storage" in sys.argv


def shows_bug():
    with Cluster() as cluster:
        (shared := cluster.folder / "shared").mkdir()
        cluster.options += ["--checkpoint-dir" if STORAGE else "--state-mirror", shared / "ours"]
        mounting = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', shared]
        cluster.start_scheduler(prefix=mounting)
        (worker,) = cluster.start_workers(1)
        standby = cluster.launch_scheduler("--standby", prefix=mounting if CONTROL else ())
        until(lambda: "standing by" in standby.log.read_text(), 60, "the standby")
        with tidegraph.Client(cluster.file, progress=False, outage_timeout=60) as client:
            if STORAGE:
                (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
                worker.kill()
            else:
                job = client.submit({"x": (time.sleep, 3)}, "x")
                time.sleep(1)
            cluster.stop_scheduler(signal.SIGKILL)
            until(lambda: cluster.is_up(standby) or standby.poll() is not None, 60, "the failover")
            say(standby.log.read_text())
            if standby.poll() is not None:
                return True
            if not STORAGE:
                job.result(30)
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                STORAGE and client.job(job.id).result(20)
            except (tidegraph.TidegraphError, TimeoutError) as error:
                say(repr(error))
                return True
            driver = client.status().driver
            say("status:", problem := driver.state_error or driver.checkpoint_error)
            return bool(problem)


main(shows_bug)
