"""A purge of empty folders also takes the cluster's own, and no drain can save anything after that.

The storage stays mounted, and has other files. The purge is ``find STORAGE -mindepth 1 -type d -empty -delete``, on an idle
cluster. A future is made afterwards, and its only worker drains. Every save fails, and the future is lost.

With ``--busy`` the purge comes while the future exists. With ``--control`` it spares the first level of folders.
"""

import os
import pathlib
import subprocess
import sys
import tempfile
import zlib

from kit import CONTROL, main, until
from kit.core import Cluster

import tidegraph


def purge(storage):
    depth = "2" if CONTROL else "1"
    subprocess.run(["find", storage, "-mindepth", depth, "-type", "d", "-empty", "-delete"])  # some go by themselves


def scenario():
    storage = tempfile.TemporaryDirectory()
    root = pathlib.Path(storage.name)
    (root / "other").write_text("somebody else's file")
    with storage, Cluster("--checkpoint-dir", storage.name, "--checkpoint-seconds", "1") as cluster:
        (worker,) = cluster.add_workers(1, "--drain-grace", "6")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        if "--busy" not in sys.argv:
            purge(root)
        future = client.submit(os.urandom, 2_000_000)
        check = client.submit(zlib.crc32, future).result(60)
        if "--busy" in sys.argv:
            until(lambda: [x for x in root.glob("*/*") if x.is_dir()], 30, "the graph's folder")
            purge(root)
        worker.terminate()
        worker.wait(60)
        cluster.add_workers(1)
        print({name: n for name, n in cluster.status()["counters"].items() if "packs" in name})
        try:
            return client.submit(zlib.crc32, future).result(50) != check
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


main(scenario)
