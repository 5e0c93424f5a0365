"""An irreplaceable dataset has two copies of each chunk on three machines. The first also runs the
scheduler, and loses power. The scheduler is started again elsewhere, and two workers return to it.
Nine seconds later one of them is killed. The other has been idle throughout.

There was ample time for a third copy (B8, C12), and without the restart one is made. But none is
ordered while any worker has yet to return to a restarted scheduler, so the dataset is lost.

With --control the scheduler is on another machine, and is left alone.
"""

import os
import signal
import time

import dask.array as da
from kit import CONTROL, PROMISE, kill, main, say, send, until, within
from kit.liveness import Cluster

from tidegraph import ClusterError


def measure(block):
    time.sleep(0.2)
    return block + int.from_bytes(os.urandom(4))


def check():
    def active():
        try:
            return [w.state for w in cluster.status().workers].count("active")
        except ClusterError:
            return 0

    with Cluster() as cluster:
        first, second, _ = (cluster.worker("--machine", name) for name in "abc")
        cluster.await_workers(3)
        client = cluster.client("ada", default=True)
        field = da.arange(360_000, chunks=10_000).map_blocks(measure, dtype="i8").persist()
        client.publish_dataset(field=field)
        expected = field.sum().compute()

        send(first, signal.SIGSTOP)
        if not CONTROL:
            kill(cluster.scheduler)
            cluster.start_scheduler()
        until(lambda: active() == 2, 60, "two active workers")
        say(cluster.summary())
        time.sleep(9)
        kill(second)
        until(lambda: len(cluster.status().workers) == 1, 60, "both to be given up")
        total = within(PROMISE, lambda: client.get_dataset("field").sum().compute())
        say(total)
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
