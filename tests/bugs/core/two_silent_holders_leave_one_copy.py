"""Machines fall silent one after another, as in power cuts, and an irreplaceable dataset is lost.

Its chunks are on machines a and b. When a falls silent, a third copy is made on c. Then c falls
silent too. Machine d is idle, but gets no copy until the first lease ends, because a value has room
for only three holders. When b dies, 14 s after c, no copy is left (B8, C12).

The dataset should outlive this, since each death left ample time to copy it. The lease is 30 s to
leave room for a busy machine. With the default one, silences 7 s apart do the same.

With --control the first machine's worker is killed, so that only one is ever silent.
"""

import signal
import time

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, kill, main, say, send, until, wait_until, within
from kit.liveness import Cluster


def measure(block):
    return block + np.random.default_rng().random()


def check():
    with Cluster("--lease", "30") as cluster:

        def start(name):
            count = len(cluster.status().workers)
            worker = cluster.worker("--machine", name, "--slots", "1")
            cluster.await_workers(count + 1)
            return worker

        def copies():
            return cluster.status().counters["backups ordered"]

        a, b = start("a"), start("b")
        client = cluster.client("ada", default=True)
        field = da.ones(240_000, chunks=10_000).map_blocks(measure, dtype="f8").persist()
        client.publish_dataset(field=field)
        expected = field.sum().compute()
        c, before = start("c"), copies()

        send(a, signal.SIGKILL if CONTROL else signal.SIGSTOP)
        until(lambda: copies() >= before + 24, 30, "copies on c")
        start("d")
        before = copies()
        send(c, signal.SIGSTOP)
        wait_until(lambda: copies() >= before + 24, 12)
        time.sleep(2)
        say(f"{copies() - before} copies were ordered.", cluster.summary())
        kill(b)
        kill(a, c)
        total = within(PROMISE, lambda: client.get_dataset("field").sum().compute())
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
