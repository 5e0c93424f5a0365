"""Two workers; one's link to the scheduler is a second late each way. A chain of 30 futures of 80 kB.

--control: the link is not late."""

import os, sys, time
import dask
import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster
WAIT = float(os.environ.get("WAIT", 65))

def scenario():
    from kit.proxies import SlowProxy

    with Cluster() as cluster:
        proxy = SlowProxy(cluster.port)
        cluster.worker()
        cluster.await_workers(1)
        cluster.worker(file=proxy.cluster_file(cluster))
        cluster.await_workers(2)
        ada = cluster.client("ada")
        proxy.delay = 0 if CONTROL else 1.0
        time.sleep(8)

        def chain():
            x = ada.submit(np.zeros, 10_000)
            for _ in range(30):
                x = ada.submit(np.add, x, 1)
            return float(x.result()[0])

        call = Background(chain)
        call.wait(WAIT, lambda: cluster.summary("backups ordered"))
        say(call)
        if call.value != 30 or call.seconds > 15:
            return f"a healthy worker is idle, and 30 additions: {call}"


main(scenario)
