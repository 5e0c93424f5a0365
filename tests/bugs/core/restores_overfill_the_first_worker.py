"""The first worker to join after a drain reads every pack at once, far past its memory limit. So does each next one.

A drain saves 24 futures of 50 MB, each from its own ``submit``. A worker of 300 MB with room to spill joins, and starts
a read for every pack before any has come. A thread stands in for its container, and generously kills it only at 1.5 times its
limit. Its replacements meet the same end, so the futures never come back, and nothing else has a worker.

With ``--control`` the futures come from one ``map``, so they are in one pack and are read in turn.
"""

import contextlib
import glob
import os
import tempfile
import time
import zlib

from kit import CONTROL, HarnessError, family, kill, main
from kit.core import Cluster

import tidegraph

LIMIT, COUNT, SIZE = 300_000_000, 24, 50_000_000


def shared_memory(pid):
    """A container is charged for these pages, whether or not they are mapped."""
    files = {}
    for link in [x for member in family(pid) for x in glob.glob(f"/proc/{member}/fd/*")]:
        with contextlib.suppress(OSError):
            if "memfd" in os.readlink(link):
                about = os.stat(link)
                files[about.st_ino] = about.st_blocks * 512
    return sum(files.values())


def make(_):
    return os.urandom(1000) * (SIZE // 1000)


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        (first,) = cluster.add_workers(1, "--memory-limit", "3GB", "--drain-grace", "15")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        futures = client.map(make, range(COUNT)) if CONTROL else []
        while len(futures) < COUNT:
            futures.append(client.submit(make, len(futures)))
            tidegraph.wait(futures[-1], 60)
        checks = client.gather(client.map(zlib.crc32, futures))
        first.terminate()
        first.wait(60)
        if cluster.status()["counters"].get("packs saved", 0) < (1 if CONTROL else COUNT):
            raise HarnessError("the drain did not save everything")
        readers = client.map(zlib.crc32, futures)
        for killed in range(3):
            worker, peak = cluster.spawn("worker", "--memory-limit", str(LIMIT)), 0
            deadline = time.monotonic() + 60
            while peak <= 1.5 * LIMIT and not all(x.done() for x in readers):
                if time.monotonic() > deadline:
                    raise HarnessError("the readers did not finish")
                peak = max(peak, shared_memory(worker.pid))
                time.sleep(0.01)
            print(f"a worker of {LIMIT / 1e6:.0f} MB reached {peak / 1e6:.0f} MB")
            if peak <= 1.5 * LIMIT:
                return killed or client.gather(readers) != checks
            kill(worker)
        print(f"three workers were killed in turn, and {sum(x.done() for x in readers)} readers ran")
        return True


main(scenario)
