"""Each chunk of a persisted array saves a random model, and gives its weights. Plain arithmetic on
that array is persisted too. Both holders are paused for over a lease, while nobody reads anything.

The arithmetic is made again unasked, so its source runs again too, and saves other models. The
holders then bring the old weights back, and no call raises (B1). An error would do.

In the control only the first array is persisted.
"""

import os
import signal

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.liveness import Cluster


def train(block, folder, block_id=None):
    weight = int.from_bytes(os.urandom(4))
    (folder / f"model{block_id[0]}").write_text(str(weight))
    return block + weight


def check():
    with Cluster("--lease", "6") as cluster:
        (folder := cluster.folder / "models").mkdir()
        holders = [cluster.worker(), cluster.worker()]
        cluster.await_workers(2)
        cluster.client("ada", default=True)
        zeros = da.zeros(2000, chunks=1000, dtype="i8")
        weights = zeros.map_blocks(train, folder, meta=np.empty(0, "i8")).persist()
        doubled = weights * 2 if CONTROL else (weights * 2).persist()
        cluster.worker()
        cluster.await_workers(3)

        def saved():
            return [(folder / f"model{n}").read_text() for n in range(2)]

        def count(name):
            return cluster.status().counters.get(name, 0)

        first = saved()
        for worker in holders:
            send(worker, signal.SIGSTOP)
        until(lambda: count("workers gone") >= 2, 60, "the leases to end")
        wait_until(lambda: saved() != first, 10)
        for worker in holders:
            send(worker, signal.SIGCONT)
        cluster.await_workers(3)
        wait_until(lambda: count("values restored") >= count("values lost"), 15)

        found = within(PROMISE, lambda: [str(x // 2) for x in doubled.compute()[::1000]])
        say(f"at first {first}; now the files have {saved()}, and the array {found!r}")
        if isinstance(found, TimeoutError):
            return "the reader hangs"
        if not isinstance(found, Exception) and found != saved():
            return "the array and the files disagree, and no call raised"


main(check)
