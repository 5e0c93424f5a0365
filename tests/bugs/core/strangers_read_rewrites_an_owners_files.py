"""Each chunk of Ada's dataset saves a random model, and gives its weights. Both holders are paused
for over a lease. Bob reads it meanwhile, so the tasks run again, and only he gets an error.

The holders then bring the old weights back. They disagree with Ada's files, and none of her calls
raises (B1). An error would do.

In the control Bob does not read.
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
        ada, bob = cluster.client("ada", default=True), cluster.client("bob")
        zeros = da.zeros(2000, chunks=1000, dtype="i8")
        weights = zeros.map_blocks(train, folder, meta=np.empty(0, "i8")).persist()
        ada.publish_dataset(weights=weights, readers="bob")
        borrowed = bob.get_dataset("weights", owner="ada")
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
        if not CONTROL:
            say("Bob gets", repr(within(PROMISE, lambda: borrowed.compute(scheduler=bob.get))))
        for worker in holders:
            send(worker, signal.SIGCONT)
        cluster.await_workers(3)
        wait_until(lambda: count("values restored") >= count("values lost"), 15)

        found = within(PROMISE, lambda: [str(x) for x in weights.compute()[::1000]])
        say(f"at first {first}; now the files have {saved()}, and the array {found!r}")
        if isinstance(found, TimeoutError):
            return "the reader hangs"
        if not isinstance(found, Exception) and found != saved():
            return "the array and the files disagree, and none of Ada's calls raised"


main(check)
