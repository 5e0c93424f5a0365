"""Of three workers, one has a full spill disk and too little memory left for a dataset's second
copy. It refuses, and is asked again and again, though the third worker has ample room. So the
dataset is published with one copy, and ten seconds later one death loses it.

After a refusal, the taker is picked by the number of the tick. A refusal takes a second, so every
try is two ticks after the last, and with two takers to pick from it is always the same one. Which
that is depends on whether the first tick is odd, so this tries both.

With --control the spill disk has room.
"""

import time

import dask
import numpy as np
from kit import CONTROL, PROMISE, kill, main, say, until, within
from kit.liveness import Cluster

from tidegraph import wait


def draw(begun):
    numbers = np.random.default_rng().random(25_000_000)
    begun.touch()
    while not begun.with_name("gate").exists():
        time.sleep(0.01)
    return numbers


def attempt(parity):
    with Cluster() as cluster:
        holder = cluster.worker("--resources", "A=1", "--machine", "one", memory="4GB")
        cluster.await_workers(1)
        cluster.worker("--resources", "B=1", "--machine", "two", disk="1G" if CONTROL else "10M")
        cluster.await_workers(2)
        cluster.worker("--machine", "one", memory="4GB")
        cluster.await_workers(3)
        ada, bob, his = cluster.client("ada"), cluster.client("bob"), []
        for _ in range(29):
            his.append(bob.submit(np.ones, 2_500_000, resources={"B": 1}))
            wait(his, PROMISE)
        with dask.annotate(resources={"A": 1}):
            lazy = dask.delayed(draw)(begun := cluster.root / "begun")
        kept = ada.persist(lazy, wait=False)
        until(begun.exists, 60, "the task")
        until(lambda: int(cluster.status().now) % 2 != parity, 60, "a tick")
        until(lambda: int(cluster.status().now) % 2 == parity, 60, "the next tick")
        begun.with_name("gate").touch()
        wait(kept, PROMISE)
        ada.publish_dataset(kept, name="draws")
        time.sleep(10)
        say(cluster.summary("second copies not waited for"))
        kill(holder)
        cluster.worker("--resources", "A=1", memory="4GB")
        got = within(PROMISE, lambda: ada.compute(dask.delayed(len)(ada.get_dataset("draws"))))
        return got != (25_000_000,) and f"after one death, the dataset gave {got!r}"


main(lambda: attempt(0) or attempt(1))
