"""A purge of old folders still takes the cluster's folder of checkpoints, and the next drain loses a future (J61, I31).

Touching `in-use` does not change the time of the folder that it is in. So on an idle cluster the usual
``find STORAGE -mindepth 1 -maxdepth 1 -mmin +N -exec rm -rf {} +`` takes it. Here N is 66 s, for days, so this needs about two minutes.

With --superseded the purge is of empty folders, just after a frozen scheduler has woken and removed its successor's `in-use`.
--control leaves out the purge of the first level, or with --superseded the waking.
"""

import os
import signal
import subprocess
import sys
import time
import zlib

from kit import CONTROL, free_port, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        storage = cluster.folder / "storage"
        cluster.options += ["--checkpoint-dir", storage]
        old = cluster.start_scheduler()
        (worker,) = cluster.start_workers(1, "--drain-grace", 8)
        if "--superseded" in sys.argv:
            standby = cluster.launch_scheduler("--standby", port=free_port())
            until(lambda: "standing by" in standby.log.read_text(), 60, "the standby")
            old.send_signal(signal.SIGSTOP)
            until(lambda: cluster.is_up(standby), 60, "the failover")
            if not CONTROL:
                old.send_signal(signal.SIGCONT)
                old.wait(30)
            purge = ["-mindepth", "1", "-type", "d", "-empty", "-delete"]
        else:
            time.sleep(70)
            depth = "2" if CONTROL else "1"
            purge = ["-mindepth", depth, "-maxdepth", depth, "-mmin", "+1.1", "-exec", "rm", "-rf", "{}", "+"]
        say("ages:", {x.name: round(time.time() - x.stat().st_mtime) for x in storage.rglob("*")})
        subprocess.run(["find", storage, *purge], check=True)
        say("left:", os.listdir(storage))
        with tidegraph.Client(cluster.file, progress=False) as client:
            expected = zlib.crc32((future := client.submit(os.urandom, 200_000)).result(30))
            worker.terminate()
            worker.wait(60)
            cluster.start_workers(1)
            try:
                return client.submit(zlib.crc32, future).result(60) != expected
            except tidegraph.TidegraphError as error:
                say("LOST:", repr(error)[:200])
                return True


main(shows_bug)
