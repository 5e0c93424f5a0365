"""A worker holds 800 MB of random data, of which its spill disk has room for 550 MB. It works as
usual. Then it is paused for over a lease. It rejoins with all the data, which must be readable
within a minute (B4, B6).

In the control its spill disk has ample room.
"""

import os
import signal

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.liveness import Cluster

COUNT, LENGTH = 80, 1_250_000


def noise(block):
    return np.frombuffer(os.urandom(block.nbytes), "i8").copy()


def check():
    with Cluster("--lease", "6") as cluster:
        worker = cluster.worker("--slots", "1", memory="700MB", disk="2g" if CONTROL else "550m")
        cluster.await_workers(1)
        cluster.client("ada", default=True)

        def count(name):
            return cluster.status().counters.get(name, 0)

        zeros = da.zeros(COUNT * LENGTH, chunks=LENGTH, dtype="i8")
        data = zeros.map_blocks(noise, dtype="i8").persist()
        sample = data.blocks[::20].sum()
        right = sample.compute()
        say(cluster.summary())
        send(worker, signal.SIGSTOP)
        until(lambda: count("workers gone"), 60, "the lease to end")
        send(worker, signal.SIGCONT)
        cluster.await_workers(1)
        wait_until(lambda: count("values restored") >= COUNT, PROMISE, 0.5)
        say(cluster.summary("values restored", "values not restored", "copies dropped"))
        if (found := within(PROMISE, sample.compute)) != right:
            return f"the sum is {found!r}, and not {right}"


main(check)
