"""With two standbys, a frozen scheduler is taken over twice, and the issued files keep the loser's address for good (D9, D10, B11).

Both standbys break the lock, and read the cluster file before waiting 2 s for the frozen scheduler. The first
publishes its address and rewrites the issued files. The second then supersedes it, and rewrites only files with the
address that it read earlier: none. Workers and analysts dial a dead address for ever, and results are lost.

--control has one standby.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    import json

    from kit import free_port

    address = lambda file: json.loads(file.read_text())["address"]
    for attempt in range(1 if CONTROL else 4):  # the standbys must not claim in the very same moment
        with Cluster("--lease", 15 if "--default-lease" in sys.argv else 6) as cluster:
            cluster.start_scheduler()
            cluster.start_workers(2)
            with tidegraph.Client(cluster.file) as client:
                job = client.submit(os.urandom, 100_000, detach=True)
                before = job.result(timeout=60)
            standbys = []
            for _ in range(1 if CONTROL else 2):
                standbys.append(s := cluster.launch_scheduler("--standby", port=free_port()))
                until(lambda: "standing by" in s.log.read_text(), 30, "a standby")
            cluster.scheduler.send_signal(signal.SIGSTOP)
            try:
                until(lambda: any(map(cluster.is_up, standbys)), 40, "a takeover")
            finally:
                if not any(map(cluster.is_up, standbys)):
                    say([(s.poll(), s.log.read_text()) for s in standbys])
            time.sleep(3)
            for s in standbys:
                say("a standby", "runs:" if s.poll() is None else "exited:", s.log.read_text().splitlines()[-1])
            if all(s.poll() is not None for s in standbys):
                return True
            say("the scheduler is at", address(cluster.file), "and worker.json says", address(cluster.worker_file))
            if address(cluster.file) == address(cluster.worker_file):
                continue
            until(lambda: not cluster.status()["workers"], 30, "the leases to end")
            say("no worker is left; issuing their file again by hand")
            cluster.cli("worker-file", "-o", cluster.worker_file)
            with tidegraph.Client(cluster.file) as client:
                try:
                    say("same result:", client.job(job.id).result(timeout=30) == before)
                except tidegraph.TidegraphError as error:
                    say("the finished job gives", repr(error)[:150])
            return True
    return False


main(shows_bug)
