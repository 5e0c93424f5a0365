"""Once a purge has taken a graph's folder, no drain can save that graph's values.

One drain saves a future, and the next worker restores it. The old pack is then purged, with the folder that this leaves
empty. That worker drains beside working storage, and every save fails, since nobody makes the folder again.

With ``--empty`` there is no earlier drain: the purge only removes empty folders, as ``find -type d -empty -delete`` does.
With ``--control`` the purge leaves folders alone.
"""

import contextlib
import pathlib
import os
import sys
import tempfile
import zlib

from kit import CONTROL, main, until
from kit.core import Cluster

import tidegraph


def scenario():
    storage = tempfile.TemporaryDirectory()
    root = pathlib.Path(storage.name)
    with storage, Cluster("--checkpoint-dir", storage.name, "--checkpoint-seconds", "1") as cluster:
        (worker,) = cluster.add_workers(1, "--drain-grace", "6")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(os.urandom, 2_000_000)
        check = client.submit(zlib.crc32, future).result(60)
        if "--empty" not in sys.argv:
            worker.terminate()
            worker.wait(60)
            (worker,) = cluster.add_workers(1, "--drain-grace", "6")
            client.submit(zlib.crc32, future).result(60)
            for pack in list(root.glob("*/*/*.pack")):
                pack.unlink()
        for folder in until(lambda: [x for x in root.glob("*/[0-9]*") if x.is_dir()], 30, "the graph's folder"):
            if not CONTROL:
                with contextlib.suppress(FileNotFoundError):  # that of a graph which has just ended
                    folder.rmdir()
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
