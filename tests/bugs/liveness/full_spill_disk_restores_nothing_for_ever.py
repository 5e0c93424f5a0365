"""A saved dataset that would fit is never restored, and its reader waits for ever (B4, B6).

Six datasets of 100 MB are in --checkpoint-dir. Their worker is replaced by one of 500 MB, with a
small spill disk. It is told to restore all at once, calls itself full before reading them, drops
the orders, and is told again. It stays at 140 MB, and the read of one dataset never ends.

The read should return, or at least fail. In the control the worker is large. Needs ``unshare``.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    unshare = ["unshare", "-m", *["--map-root-user"] * bool(os.geteuid())]
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--inside"])

import dask
from kit import CONTROL, PROMISE, main, say, wait_until, within
from kit.operating import Cluster

from tidegraph import Client

SIZE = 10_000_000


def check():
    with Cluster() as cluster:
        (spill := cluster.folder / "spill").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m", "spill", spill], check=True)
        cluster.start_scheduler("--checkpoint-dir", cluster.folder / "shared" / "checkpoints")
        (large,) = cluster.start_workers(1, "--memory-limit", "3GB")
        with Client(cluster.file, progress=False) as client:
            for name in "abcdef":
                chunks = client.persist([dask.delayed(os.urandom)(SIZE) for _ in range(10)])
                client.publish_dataset(list(chunks), name=name)
            large.terminate()
            large.wait(60)
            cluster.start_workers(
                1, "--spill-dir", spill, "--memory-limit", "3GB" if CONTROL else "500MB"
            )
            wait_until(lambda: cluster.status()["workers"][0]["state"] == "full", 5)

            def read(name):
                return sum(client.compute([dask.delayed(len)(x) for x in client.get_dataset(name)]))

            say(repr(found := within(PROMISE, lambda: read("a"))))
            say(client.status().cluster.counters)
            if isinstance(found, TimeoutError):
                return "on an idle cluster, the read of a saved dataset neither returned nor failed"


main(check)
