"""As in J105, the scheduler's machine is cut off for longer than a lease. But it also runs one of
the five workers, as a head node may. No process ends, and no disk fails.

The scheduler still hears that worker, so leases do not stand still. It gives up the four other
machines, they drop what they hold as they rejoin, and the dataset is lost for good (B6, B8, C12).

With --control no worker is on the scheduler's machine.
"""

import os
import time

import dask.array as da
from kit import CONTROL, PROMISE, main, say, until, within
from kit.liveness import Cluster
from kit.proxies import SlowProxy

LEASE = 15


def measure(block):
    time.sleep(0.2)
    return block + int.from_bytes(os.urandom(4))


def check():
    with Cluster() as cluster:
        link = SlowProxy(cluster.port)
        file = link.cluster_file(cluster)
        cluster.worker("--machine", "head", file=file if CONTROL else None)
        for name in "abcd":
            cluster.worker("--machine", name, file=file)
        cluster.await_workers(5)
        client = cluster.client("ada", default=True)
        field = da.arange(600_000, chunks=10_000).map_blocks(measure, dtype="i8").persist()
        client.publish_dataset(field=field)
        expected = field.sum().compute()

        link.blackhole = True
        time.sleep(LEASE + 7)
        link.blackhole = False
        until(lambda: [w.state for w in cluster.status().workers] == ["active"] * 5, 60, "workers")
        total = within(PROMISE, lambda: client.get_dataset("field").sum().compute())
        say(repr(total), cluster.summary("workers gone"))
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
