"""A dataset is published with two copies. One holder is killed, and the only other worker, whose
spill disk is full, keeps refusing the copy. An empty worker with room then joins, but is not
asked. Five seconds later the last holder is killed, and the dataset is lost.

After ten refusals, a copy is tried again only after a pause, which doubles up to 60 s. A worker's
arrival does not end it.

With --control the new worker joins at once.
"""

import time

import dask
import numpy as np
from kit import CONTROL, PROMISE, kill, main, say, wait_until, within
from kit.liveness import Cluster

from tidegraph import wait


def check():
    with Cluster("--lease", "6") as cluster:
        holder = cluster.worker("--resources", "A=1")
        cluster.await_workers(1)
        cluster.worker("--resources", "B=1", disk="10M")
        cluster.await_workers(2)
        ada, bob, his = cluster.client("ada"), cluster.client("bob"), []
        for _ in range(29):
            his.append(bob.submit(np.ones, 2_500_000, resources={"B": 1}))
            wait(his, PROMISE)
        second = cluster.worker()
        cluster.await_workers(3)
        with dask.annotate(resources={"A": 1}):
            lazy = dask.delayed(lambda: np.random.default_rng().random(25_000_000))()
        ada.publish_dataset(ada.persist(lazy), name="draws")
        kill(second)

        def orders():
            return cluster.status().counters["backups ordered"]

        def is_pausing():
            before = orders()
            return not wait_until(lambda: orders() > before, 11.5)

        if not CONTROL:
            wait_until(is_pausing, 60)
        cluster.await_workers(2)
        cluster.worker("--resources", "A=1", memory="600MB")
        cluster.await_workers(3)
        time.sleep(5)
        say(cluster.summary())
        kill(holder)
        got = within(PROMISE, lambda: ada.compute(dask.delayed(len)(ada.get_dataset("draws"))))
        return got != (25_000_000,) and f"the dataset gave {got!r}"


main(check)
