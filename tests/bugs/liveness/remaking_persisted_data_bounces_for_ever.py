"""Ada's persisted value is lost with its worker. By the time that its two inputs have been made
again, Bob's results fill the new workers' spill disks and 40% of their memory, so neither has room
to fetch the other's input.

Each calls itself full, hands the task back, and is active again. Any other job would fail after ten
such returns, but data that was reported done is never ended for room. And since a worker is always
active, nor is the job that reads it. It waits for ever, with no error.

With --control the spill disks have room.
"""

import time

import dask
import numpy as np
from kit import CONTROL, PROMISE, Background, kill, main, say
from kit.liveness import Cluster

from tidegraph import ClusterError, wait


def load(shut):
    while shut.exists():
        time.sleep(0.05)
    return np.ones(25_000_000)


def persisted(ada, inputs):
    """Gives a way to read it."""
    kept = ada.persist(dask.delayed(np.dot)(*inputs))
    return lambda: ada.compute(kept)


def check(keep=persisted, flags=()):
    with Cluster(*flags) as cluster:
        first = cluster.worker("--resources", "A=1,B=1", memory="2GB")
        ada, bob, shut = cluster.client("ada"), cluster.client("bob"), cluster.root / "shut"
        inputs = []
        for name in "AB":  # only so that they are sure to be made on different workers
            with dask.annotate(resources={name: 1}):
                inputs.append(dask.delayed(load)(shut))
        read = keep(ada, inputs)
        shut.touch()
        kill(first)
        cluster.await_workers(0)
        for name in "AB":
            cluster.worker(
                "--resources", f"{name}=2", "--slots", "2", disk="1G" if CONTROL else "10M"
            )
        cluster.await_workers(2)
        his = []
        for name in "AB" * 20:
            his.append(bob.submit(np.ones, 2_500_000, resources={name: 1}))
            wait(his, PROMISE)
        shut.unlink()
        call = Background(read)
        call.wait(PROMISE + 5, cluster.summary, 20)
        say(call)
        if call.value != (25_000_000,) and not isinstance(call.error, ClusterError):
            returns = cluster.status().counters.get("tasks handed back", 0)
            return f"Ada's read is {call}, and tasks were handed back {returns} times"


if __name__ == "__main__":
    main(check)
