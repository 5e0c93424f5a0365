"""With a long lease, a draining worker hands nothing to a worker that joins during its drain.

There is no storage, and ``--lease 900``. The only worker gets SIGTERM, and its replacement joins 2 s later. Copies are ordered only at a tick,
which is a minute, so the worker sits out its 30 s beside an idle heir, and a finished future is lost.

With ``--control`` the lease is the default.
"""

import os
import time
import zlib

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    with Cluster(*(() if CONTROL else ("--lease", "900"))) as cluster:
        (old,) = cluster.add_workers(1)
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(os.urandom, 200_000)
        expected = zlib.crc32(future.result(30))
        old.terminate()
        began = time.monotonic()
        time.sleep(1)
        cluster.add_workers(1)
        print(f"joined after {time.monotonic() - began:.0f} s")
        old.wait(40)
        print(f"left after {time.monotonic() - began:.0f} s")
        try:
            return client.submit(zlib.crc32, future).result(60) != expected
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


main(scenario)
