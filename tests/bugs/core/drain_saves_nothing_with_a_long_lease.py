"""With a long ``--lease``, a drain of all workers saves nothing, since saves are ordered only at a tick.

A tick is a fifteenth of the lease, so with ``--lease 600`` the worker's 30 s can pass without one. It is in touch, and the storage works.

With ``--control`` the lease is the default.
"""

import os
import tempfile
import zlib

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name, "--lease", "15" if CONTROL else "600") as cluster:
        (worker,) = cluster.add_workers(1)
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(os.urandom, 100_000)
        expected = zlib.crc32(future.result(30))
        worker.terminate()
        worker.wait(60)
        print({k: n for k, n in cluster.status()["counters"].items() if "packs" in k})
        cluster.add_workers(1)
        try:
            return client.submit(zlib.crc32, future).result(40) != expected
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


main(scenario)
