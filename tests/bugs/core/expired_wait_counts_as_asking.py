"""One ``result(timeout)`` that ran out during an outage gets a saved future thrown away later, when nobody is asking.

The large worker drains, and ``--checkpoint-dir`` takes its future. With no workers, its user tries ``result(2)`` once
and gives up. Later only a small worker is there for 33 s, and then a large one comes. The intact copy has been written off.

With ``--control`` the user does not try.
"""

import contextlib
import os
import tempfile
import time
import zlib

from kit import CONTROL, HarnessError, main
from kit.core import Cluster

import tidegraph


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        (large,) = cluster.add_workers(1, "--drain-grace", "6")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(os.urandom, 200_000_000)
        check = client.submit(zlib.crc32, future).result(60)
        large.terminate()
        large.wait(60)
        if not cluster.status()["counters"].get("packs saved"):
            raise HarnessError("the drain saved nothing")
        if not CONTROL:
            with contextlib.suppress(TimeoutError):
                future.result(2)
        time.sleep(2)
        cluster.add_workers(1, "--memory-limit", "150MB")
        time.sleep(33)
        cluster.add_workers(1)
        try:
            return client.submit(zlib.crc32, future).result(60) != check
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


main(scenario)
