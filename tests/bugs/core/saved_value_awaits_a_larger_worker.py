"""A value that a drain has saved is given up if no large enough worker comes within 30 s, though nobody has asked for it.

The only large worker drains, and ``--checkpoint-dir`` takes its future of random bytes, which the small worker cannot
hold. The next large worker comes 40 s later. By then the scheduler has forgotten the saved copy, and the future fails.

With ``--control`` there is no small worker meanwhile.
"""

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
        if not CONTROL:
            cluster.add_workers(1, "--memory-limit", "150MB")
        large.terminate()
        large.wait(60)
        if not cluster.status()["counters"].get("packs saved"):
            raise HarnessError("the drain saved nothing")
        time.sleep(40)
        cluster.add_workers(1)
        print("values not restored:", cluster.status()["counters"].get("values not restored", 0))
        try:
            return client.submit(zlib.crc32, future).result(60) != check
        except tidegraph.TidegraphError as error:
            print(repr(error))
            return True


main(scenario)
