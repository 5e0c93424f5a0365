"""Time in which there was no worker at all counts as waiting for a saved value's storage, or for a larger worker.

A drain saves a future. The next worker is preempted after 5 s, before its storage is mounted. For 30 s there is no
worker. Then another joins, whose mount comes 8 s late. The intact value is written off, after 13 s of trying in all.

With ``--small`` the storage is always there. The user tries ``result(2)`` while only a small worker is present, and that is
preempted. 30 s later the user asks again, and a small worker joins 3 s before a large one.
With ``--control`` the short-lived worker never comes.
"""

import contextlib
import os
import shutil
import sys
import tempfile
import time
import zlib

from kit import CONTROL, HarnessError, kill, main
from kit.core import Cluster

import tidegraph

SMALL = "--small" in sys.argv


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        (first,) = cluster.add_workers(1, "--drain-grace", "6")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(os.urandom, 200_000_000 if SMALL else 2_000_000)
        check = client.submit(zlib.crc32, future).result(60)
        first.terminate()
        first.wait(60)
        if not cluster.status()["counters"].get("packs saved"):
            raise HarnessError("the drain saved nothing")
        flags = ("--memory-limit", "150MB") if SMALL else ()
        if not SMALL:
            os.rename(storage.name, f"{storage.name}.away")
            os.mkdir(storage.name)  # the bare mount point
        if not CONTROL:
            (brief,) = cluster.add_workers(1, *flags)
            if SMALL:
                with contextlib.suppress(TimeoutError):
                    future.result(2)
            time.sleep(1 if SMALL else 5)
            kill(brief)
        time.sleep(30)
        reader = client.submit(zlib.crc32, future)
        cluster.add_workers(1, *flags)
        if SMALL:
            time.sleep(3)
            cluster.add_workers(1)
        else:
            time.sleep(8)
            shutil.rmtree(storage.name)
            os.rename(f"{storage.name}.away", storage.name)
        try:
            return reader.result(40) != check
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


main(scenario)
