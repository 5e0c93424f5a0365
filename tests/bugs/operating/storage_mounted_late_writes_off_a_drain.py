"""One start before --checkpoint-dir is mounted writes off what a drain had saved there (B9, B11, L10).

For maintenance, the only worker drains, and a confirmed job's at_most_once result and a future go to storage. The scheduler
then starts too early, says that the storage is not mounted, and is restarted once it is. A worker joins in between.
The job and the future fail for good, though the packs are intact.

--control leaves out the early start. Needs root and `unshare`.
"""

import os
import subprocess
import sys
import time
import zlib

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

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
        storage, remote = cluster.folder / "storage", cluster.folder / "remote"
        storage.mkdir(), remote.mkdir()
        (mount := lambda: subprocess.run(["mount", "--bind", remote, storage], check=True))()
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
            cluster.stop_scheduler()
            if not CONTROL:
                subprocess.run(["umount", storage], check=True)
                say(cluster.start_scheduler().log.read_text().strip())
                cluster.start_workers(1)
                time.sleep(2)
                cluster.stop_scheduler()
                mount()
            cluster.start_scheduler()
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
