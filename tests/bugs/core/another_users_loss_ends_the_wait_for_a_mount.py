"""One user's saved value being given up takes away every other user's wait for storage.

All workers drain to ``--checkpoint-dir``: Ada's future of random bytes, and a repeatable one of Bob's. A small worker
joins before the storage is mounted. After two leases Bob's value is given up and made again, which harms nobody.
Then the first worker that can hold Ada's joins, and the storage is mounted 4 s later. Her value has had three tries
within a few milliseconds, and is written off beside its intact file.

With ``--control`` Bob has no future.
"""

import os
import shutil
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
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        future = ada.submit(os.urandom, 200_000_000)
        check = ada.submit(zlib.crc32, future).result(60)
        if not CONTROL:
            other = bob.submit(bytes, 1_000_000)
            other.result(60)
        large.terminate()
        large.wait(60)
        if not cluster.status()["counters"].get("packs saved"):
            raise HarnessError("the drain saved nothing")
        os.rename(storage.name, f"{storage.name}.away")
        os.mkdir(storage.name)  # the bare mount point
        cluster.add_workers(1, "--memory-limit", "150MB")
        time.sleep(33)
        print("given up so far:", cluster.status()["counters"].get("values not restored", 0))
        cluster.add_workers(1)
        time.sleep(4)
        shutil.rmtree(storage.name)
        os.rename(f"{storage.name}.away", storage.name)
        print("given up in all:", cluster.status()["counters"].get("values not restored", 0))
        try:
            return ada.submit(zlib.crc32, future).result(60) != check
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:300])
            return True


main(scenario)
