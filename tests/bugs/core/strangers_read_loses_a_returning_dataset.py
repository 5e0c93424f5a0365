"""Ada publishes random data, and her script ends. Both holders are paused for over a lease. Bob
reads the dataset meanwhile, and fails. The holders then go on, and must bring it back (B8).

Ada's next script is told that the dataset is lost, however often she asks, and so is Bob.

In the control it is Ada who reads meanwhile.
"""

import os
import signal

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.liveness import Cluster


def draw(block):
    return block + int.from_bytes(os.urandom(4))


def check():
    with Cluster("--lease", "6") as cluster:
        holders = [cluster.worker(), cluster.worker()]
        cluster.await_workers(2)

        def read(user):
            def values():
                with cluster.client(user) as client:
                    draws = client.get_dataset("draws", owner="ada")
                    return draws.compute(scheduler=client.get)[::1000].tolist()

            return within(PROMISE, values)

        with cluster.client("ada", default=True) as ada:
            zeros = da.zeros(2000, chunks=1000, dtype="i8")
            draws = zeros.map_blocks(draw, meta=np.empty(0, "i8")).persist()
            ada.publish_dataset(draws=draws, readers="bob")
            first = draws.compute()[::1000].tolist()
        cluster.worker("--slots", "2")
        cluster.await_workers(3)
        for worker in holders:
            send(worker, signal.SIGSTOP)
        until(
            lambda: cluster.status().counters.get("workers gone", 0) >= 2, 60, "the leases to end"
        )
        for _ in first:  # a failed read may leave a chunk untried
            say("meanwhile:", repr(read("ada" if CONTROL else "bob"))[:150])
        for worker in holders:
            send(worker, signal.SIGCONT)
        cluster.await_workers(3)

        if not wait_until(lambda: read("ada") == first, 30, 1):
            return f"the workers are back, but Ada gets {read('ada')!r}, and Bob {read('bob')!r}"


main(check)
