"""Waiting for a future while there are no workers cuts short the wait for storage that is mounted late.

The only worker drains, and ``--checkpoint-dir`` takes its future of random bytes. Its user calls ``result()``
during the outage, which lasts for over two leases. The next worker joins 15 s before the storage is mounted. The
saved copy is written off after nine tries, since its two leases were counted from the request.

With ``--control`` the user asks only once the worker has joined.
"""

import os
import shutil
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
        future = client.submit(os.urandom, 2_000_000)
        check = client.submit(zlib.crc32, future).result(60)
        large.terminate()
        large.wait(60)
        if not cluster.status()["counters"].get("packs saved"):
            raise HarnessError("the drain saved nothing")
        asker = ThreadPoolExecutor(1)
        answer = None if CONTROL else asker.submit(future.result, 120)
        time.sleep(33)
        os.rename(storage.name, f"{storage.name}.away")
        os.mkdir(storage.name)  # the bare mount point
        cluster.add_workers(1)
        answer = answer or asker.submit(future.result, 120)
        time.sleep(15)
        shutil.rmtree(storage.name)
        os.rename(f"{storage.name}.away", storage.name)
        print("values not restored:", cluster.status()["counters"].get("values not restored", 0))
        try:
            return zlib.crc32(answer.result()) != check
        except tidegraph.TidegraphError as error:
            print(repr(error))
            return True


main(scenario)
