"""A large future never gets its second copy, though an idle worker has room, so one death loses it.

Three workers of 1 GB: two on machine a, one on b. A long task uses 700 MB on b's. An unseeded future of 350 MB is made on a.
Its copy is offered only to b's worker, which refuses it each time. 20 s later its holder is killed.
--control: the long task uses no memory.
"""

import os
import signal
import sys
import time

import numpy as np
from kit import CONTROL, Background, main, say, until
from kit.liveness import Cluster


def scenario():
    def hog(size):
        data = b"x" * size
        time.sleep(100)
        return len(data)

    def draw():
        data = np.zeros(350_000_000 // 8)
        data[:] = np.random.default_rng().random()
        return data

    def first(x):
        return float(x[0])

    with Cluster() as cluster:
        flags = "--no-share-memory", "--machine"
        holder = cluster.worker(*flags, "a", "--resources", "A=1", "--listen", "127.0.0.2:0")
        cluster.worker(*flags, "a", "--listen", "127.0.0.2:0")
        cluster.worker(*flags, "b", "--resources", "B=1", "--listen", "127.0.0.3:0")
        cluster.await_workers(3)
        ada, bob = cluster.client("ada"), cluster.client("bob")
        size = 1 if CONTROL else 700_000_000
        busy = bob.submit(hog, size, resources={"B": 1})
        until(lambda: max(w.memory for w in cluster.status().workers) > size, 40, "the long task")
        data = ada.submit(draw, resources={"A": 1})
        before = ada.submit(first, data, resources={"A": 1}).result(60)
        time.sleep(20)
        say(cluster.summary("backups ordered", "copies dropped", "second copies not waited for"))
        os.killpg(holder.pid, signal.SIGKILL)
        cluster.worker(*flags, "a", "--resources", "A=1", "--listen", "127.0.0.2:0")
        after = Background(lambda: ada.submit(first, data).result())
        after.wait(40)
        busy.cancel()
        if after.value != before:
            return f"one death lost the future: {after}"


main(scenario)
