"""An array with unseeded noise is published on three machines. A fourth worker then joins, on the
scheduler's own machine, which is cut off from the rest for longer than a lease. No process ends.

Leases wait only if every worker is silent. So the three are given up, and the dataset is lost.

With --storage there is a --checkpoint-dir.
With --control the scheduler is killed for that time instead.
"""

import os
import sys
import time

import dask.array as da
from kit import CONTROL, PROMISE, kill, main, say, until, within
from kit.liveness import Cluster
from kit.proxies import SlowProxy

LEASE = 15


def add_noise(block):
    return block + int.from_bytes(os.urandom(4))


def check():
    cluster = Cluster()
    if "--storage" in sys.argv:
        (cluster.folder / "storage").mkdir()
        cluster.flags = "--checkpoint-dir", cluster.folder / "storage"
    with cluster:
        link = SlowProxy(cluster.port)
        file = link.cluster_file(cluster)
        for name in "abc":
            cluster.worker("--machine", name, file=file)
        cluster.await_workers(3)
        client = cluster.client("ada", default=True)
        noisy = da.arange(100_000, chunks=25_000).map_blocks(add_noise, dtype="i8").persist()
        client.publish_dataset(noisy=noisy)
        expected = noisy.sum().compute()
        time.sleep(5)
        cluster.worker("--machine", "head")
        cluster.await_workers(4)

        if CONTROL:
            kill(cluster.scheduler)
            time.sleep(LEASE + 7)
            cluster.start_scheduler()
        else:
            link.blackhole = True
            time.sleep(LEASE + 7)
            link.blackhole = False
        cluster.await_workers(4)
        until(lambda: all(w.state == "active" for w in cluster.status().workers), 60, "the workers")
        total = within(PROMISE, lambda: client.get_dataset("noisy").sum().compute())
        say(repr(total), cluster.summary("workers gone"))
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
