"""Waiting for a future while there are no workers uses up the time that its saved copy is kept for.

The only worker drains, and ``--checkpoint-dir`` takes its future of random bytes. Its user calls ``result()``
during the outage, which lasts for over two leases. Then the workers come back, a small one a moment before the
large one. The saved copy is written off at once, since its two leases were counted from the request.

With ``--control`` the user asks only once the small worker has joined.
"""

import os
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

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
        asker = ThreadPoolExecutor(1)
        answer = None if CONTROL else asker.submit(future.result, 120)
        time.sleep(33)
        cluster.add_workers(1, "--memory-limit", "150MB")
        answer = answer or asker.submit(future.result, 120)
        time.sleep(1)
        cluster.add_workers(1)
        print("values not restored:", cluster.status()["counters"].get("values not restored", 0))
        try:
            return zlib.crc32(answer.result()) != check
        except tidegraph.TidegraphError as error:
            print(repr(error))
            return True


main(scenario)
