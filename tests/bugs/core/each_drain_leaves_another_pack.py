"""Each drain leaves one more whole copy of a ``map`` on storage, if a future has been dropped since the last.

20 futures of 5 MB are saved by five drains in turn, and one future is dropped between each two. With ``--control`` none is.
"""

import glob
import os
import tempfile
import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        futures = client.map(os.urandom, [5_000_000] * 20)
        for _ in range(5):
            (worker,) = cluster.add_workers(1, "--drain-grace", "4")
            client.gather(client.map(len, futures))
            if not CONTROL:
                futures.pop()
            time.sleep(2)
            worker.terminate()
            worker.wait(60)
            size = sum(map(os.path.getsize, glob.glob(f"{storage.name}/*/*/*.pack")))
            print(f"{5 * len(futures)} MB of futures take {size / 1e6:.0f} MB")
        return size > 220e6


main(scenario)
