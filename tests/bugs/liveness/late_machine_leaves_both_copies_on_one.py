"""While the other machine answers a little late, both copies of a future go to one machine, and stay there.

Machine a has two workers and machine b one, whose link to the scheduler is late by 0.6 s each way for a few seconds.
An unseeded future is made on a meanwhile. Ten seconds after the link is well again, machine a dies.
--control: the link is never late.
"""

import os
import signal
import sys
import time

import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster
from kit.proxies import SlowProxy


def scenario():
    def draw():
        return np.random.default_rng().random(100_000)

    def first(x):
        return float(x[0])

    with Cluster() as cluster:
        proxy = SlowProxy(cluster.port)
        on_a = "--machine", "a", "--listen", "127.0.0.2:0"
        machine = [cluster.worker(*on_a, "--resources", "A=1"), cluster.worker(*on_a)]
        cluster.worker("--machine", "b", "--listen", "127.0.0.3:0", file=proxy.cluster_file(cluster))
        cluster.await_workers(3)
        ada = cluster.client("ada")
        proxy.delay = 0 if CONTROL else 0.6
        time.sleep(5)
        data = ada.submit(draw, resources={"A": 1})
        before = ada.submit(first, data, resources={"A": 1}).result(60)
        proxy.delay = 0
        time.sleep(10)
        say(cluster.summary("backups ordered", "workers gone"))
        for worker in machine:
            os.killpg(worker.pid, signal.SIGKILL)
        cluster.worker(*on_a, "--resources", "A=1")
        after = Background(lambda: ada.submit(first, data).result())
        after.wait(40)
        if after.value != before:
            return f"one machine's death lost the future: {after}"


main(scenario)
