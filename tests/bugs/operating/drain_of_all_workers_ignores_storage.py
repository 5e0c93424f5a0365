"""Draining every worker loses values that cannot be made again, though --checkpoint-dir is there to take them (B11, L8, L10).

A confirmed detached job has run its at_most_once task, and is in an ordinary one. A future holds random bytes. All
workers get SIGTERM, as when a partition is preempted, and wait out their whole grace with 100 kB to hand over and
working storage. Persisted data is saved there, but these two values are not, and the job and the future fail.

--control starts the next worker before the drain, instead of after it.
"""

import os
import time
import zlib

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph


def gate(value, path):
    open(f"{path}.entered", "w").close()
    while not os.path.exists(path):
        time.sleep(0.1)
    return len(value)


def shows_bug():
    with Cluster() as cluster:
        cluster.options = ["--checkpoint-dir", cluster.folder / "storage"]
        cluster.start_scheduler()
        old = cluster.start_workers(2, "--drain-grace", "10")
        with tidegraph.Client(cluster.file, progress=False) as client:
            future = client.submit(os.urandom, 100_000)
            check = client.submit(zlib.crc32, future).result(60)
            graph = {"x": (tidegraph.at_most_once(os.urandom), 100_000), "y": (gate, "x", str(cluster.work / "gate"))}
            job = client.submit(graph, "y", detach=True)
            until((cluster.work / "gate.entered").exists, 60, "the second task")
            if CONTROL:
                cluster.start_workers(1)
            for worker in old:
                worker.terminate()
            for worker in old:
                worker.wait(60)
            say("on storage after the drain:", [x.name for x in (cluster.folder / "storage").rglob("*.pack")])
            (cluster.work / "gate").touch()
            cluster.start_workers(1)
            lost = False
            for name, handle, right in (("job", job, 100_000), ("future", client.submit(zlib.crc32, future), check)):
                try:
                    lost |= handle.result(60) != right
                except tidegraph.TidegraphError as error:
                    say(name, repr(error))
                    lost = True
            return lost


main(shows_bug)
