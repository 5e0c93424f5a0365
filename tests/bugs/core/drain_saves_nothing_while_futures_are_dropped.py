"""A drain saves none of a ``map``'s results while their user is working through them.

The only worker drains, with ``--checkpoint-dir`` healthy and far more time than it needs. Meanwhile the user takes
finished futures off the end of a list, five a second, and drops each. All of a graph's values go into one pack, and a
value that is released before the writer gets to it fails the whole pack. So every try fails, and all the rest are lost.

With ``--control`` the user reads the same futures but keeps them.
"""

import os
import tempfile
import time
import zlib

from kit import CONTROL, HarnessError, main
from kit.core import Cluster

import tidegraph

COUNT, SIZE = 200, 4_000_000


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        (worker,) = cluster.add_workers(1, "--drain-grace", "15", "--memory-limit", "2GB")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        futures = client.map(os.urandom, [SIZE] * COUNT)
        checks = client.gather(client.map(zlib.crc32, futures))
        time.sleep(2)
        worker.terminate()
        kept, began = [], time.monotonic()
        while worker.poll() is None:
            future, check = futures.pop(), checks.pop()
            if time.monotonic() < began + 13 and zlib.crc32(future.result(10)) != check:
                raise HarnessError("a wrong value")
            kept += [future] * CONTROL
            del future
            time.sleep(0.2)
        worker.wait(60)
        print({k: n for k, n in cluster.status()["counters"].items() if "packs" in k})
        cluster.add_workers(1, "--memory-limit", "2GB")
        lost = 0
        for reader, check in zip([client.submit(zlib.crc32, x) for x in futures], checks):
            try:
                lost += reader.result(60) != check
            except tidegraph.TidegraphError:
                lost += 1
        print(f"{lost} of the {len(futures)} finished futures that are still held were lost")
        return lost > 0


main(scenario)
