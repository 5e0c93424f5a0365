"""After --checkpoint-dir has been changed, a drain does not save what was once saved in the old one (B11, L8, L10).

A confirmed job's at_most_once result and a future were saved once, here by an earlier drain, and are on a worker again. The scheduler is
restarted with new storage, and the workers keep their values, as promised. But they still count as saved, so the next drain of all
workers writes nothing, and both are lost.

--control restarts with the same storage.
"""

import os
import time
import zlib

from kit import CONTROL, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph


def gate(value, path):
    open(f"{path}.entered", "w").close()
    while not os.path.exists(path):
        time.sleep(0.1)
    return len(value)


def shows_bug():
    with Cluster() as cluster:
        storage = cluster.folder / "storage"
        cluster.options = ["--checkpoint-dir", storage]
        cluster.start_scheduler()
        (old,) = cluster.start_workers(1, "--drain-grace", "10")
        with tidegraph.Client(cluster.file, progress=False) as client:
            future = client.submit(os.urandom, 100_000)
            check = client.submit(zlib.crc32, future).result(60)
            graph = {"x": (tidegraph.at_most_once(os.urandom), 100_000), "y": (gate, "x", str(cluster.work / "gate"))}
            job = client.submit(graph, "y", detach=True)
            until((cluster.work / "gate.entered").exists, 60, "the second task")
            old.terminate()
            old.wait(60)
            say("on storage after the drain:", [x.name for x in storage.rglob("*.pack")])
            (second,) = cluster.start_workers(1, "--slots", "2", "--drain-grace", "10")
            client.submit(zlib.crc32, future).result(60)
            time.sleep(3)
            cluster.stop_scheduler()
            cluster.options = ["--checkpoint-dir", storage := storage if CONTROL else cluster.folder / "new-storage"]
            cluster.start_scheduler()
            time.sleep(3)
            if client.submit(zlib.crc32, future).result(60) != check or job.done():
                raise HarnessError("the restart itself lost something")
            second.terminate()
            second.wait(60)
            say("on storage after the second drain:", [x.name for x in storage.rglob("*.pack")])
            cluster.start_workers(1)
            (cluster.work / "gate").touch()
            lost = False
            for name, handle, right in (("job", job, 100_000), ("future", client.submit(zlib.crc32, future), check)):
                try:
                    lost |= handle.result(60) != right
                except tidegraph.TidegraphError as error:
                    say(name, repr(error))
                    lost = True
            return lost


main(shows_bug)
