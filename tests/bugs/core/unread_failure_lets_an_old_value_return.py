"""A persisted array's task saves a random model, and gives its weights. Both holders are
paused for over a lease. Meanwhile the owner starts ``persist(wait=False)`` on more work, which she
does not read, so the tasks run again.

The holders then bring the old weights back. They disagree with the files, and no call has raised
(B1). An error would do.

In the control she starts nothing.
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
        client = cluster.client("ada", default=True)
        zeros = da.zeros(1000, chunks=1000, dtype="i8")
        weights = zeros.map_blocks(train, folder, meta=np.empty(0, "i8")).persist()
        cluster.worker()
        cluster.await_workers(3)

        def count(name):
            return cluster.status().counters.get(name, 0)

        saved = (folder / "model0").read_text
        first, unread = saved(), []
        for worker in holders:
            send(worker, signal.SIGSTOP)
        until(lambda: count("workers gone") >= 2, 60, "the leases to end")
        if not CONTROL:
            unread.append(client.persist(weights * 2, wait=False))
            wait_until(lambda: saved() not in (first, ""), 30)
        for worker in holders:
            send(worker, signal.SIGCONT)
        cluster.await_workers(3)
        wait_until(lambda: count("values restored") >= count("values lost"), 15)

        found = within(PROMISE, lambda: str(weights.compute()[0]))
        say(f"at first {first}; now the file has {saved()}, and the array {found!r}")
        if isinstance(found, TimeoutError):
            return "the reader hangs"
        if not isinstance(found, Exception) and found != saved():
            return "the array and the file disagree, and no call raised"


main(check)
