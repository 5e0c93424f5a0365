"""With a long --checkpoint-seconds, a drain of all workers still loses a young graph's irreplaceable values (B11, L8, L10).

A graph gets its folder on storage only after half of --checkpoint-seconds, and workers make no folders. Until then every save
that a drain asks for fails. The workers wait out their whole grace beside working storage, and a confirmed detached job and a future fail.

--control leaves --checkpoint-seconds at its default.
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
        if not CONTROL:
            cluster.options += ["--checkpoint-seconds", "120"]
        cluster.start_scheduler()
        old = cluster.start_workers(2)
        with tidegraph.Client(cluster.file, progress=False) as client:
            future = client.submit(os.urandom, 100_000)
            check = client.submit(zlib.crc32, future).result(60)
            graph = {"x": (tidegraph.at_most_once(os.urandom), 100_000), "y": (gate, "x", str(cluster.work / "gate"))}
            job = client.submit(graph, "y", detach=True)
            until((cluster.work / "gate.entered").exists, 60, "the second task")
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
