"""Values that a drain saved are written off if the storage is away for a moment as the next worker joins (B9, B11, L10).

A confirmed detached job has run its at_most_once task, and a future holds random bytes. The only worker drains, and both go
to --checkpoint-dir. The next worker joins 3 s before that storage is mounted again. Its tries to read the packs all fail at once,
and the job and the future fail for good, though the packs are intact.

--control has the storage there throughout. --one-worker leaves the storage alone, and starts two workers, of which the first
lacks the mount (needs root and `unshare`).
"""

import os
import shutil
import sys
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
    with Cluster("--no-compare-mounts") as cluster:
        storage, away = cluster.folder / "storage", cluster.folder / "away"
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
            if "--one-worker" in sys.argv:
                cluster.start_workers(1, prefix=["unshare", "-m", "sh", "-c", f'mount -t tmpfs bare {storage} && exec "$@"', "-"])
                cluster.start_workers(1)
            elif CONTROL:
                cluster.start_workers(1)
            else:
                storage.rename(away)
                storage.mkdir()  # the bare mount point
                cluster.start_workers(1)
                time.sleep(3)
                shutil.rmtree(storage)
                away.rename(storage)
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
