"""`tidegraph up --workers 1` neither replaces a worker that is killed nor exits, so every graph waits for ever (B9, B13, O1).

--control has two workers, and kills both.
"""

import os
import signal

from kit import CONTROL, TIDEGRAPH, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        count = 2 if CONTROL else 1
        command = [*TIDEGRAPH, "up", "--cluster-file", cluster.file, "--listen", f"127.0.0.1:{cluster.port}"]
        up = cluster.spawn("up", [*command, "--workers", count, "--slots", 2])
        until(lambda: up.log.read_text().count("joined from") == count, 60, "the workers")
        with tidegraph.Client(cluster.file, progress=False) as client:
            for pid in client.status().driver.worker_pids.values():
                os.kill(pid, signal.SIGKILL)
            try:
                return client.submit({"x": (abs, -1)}, "x").result(60) != 1
            except (TimeoutError, tidegraph.TidegraphError) as error:
                say(repr(error), "and the exit status of up is", up.poll())
                return up.poll() is None


main(shows_bug)
