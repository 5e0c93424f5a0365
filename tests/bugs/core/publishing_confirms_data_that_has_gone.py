"""Both holders of a random array fall silent, and never return. Its owner publishes it once they
have been given up, and the scheduler has no copy. That must raise, but it is confirmed, and
replaces a sound dataset of that name (B8).

In the control the holders are killed with no silence.
"""

import os
import signal

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.liveness import Cluster
from kit.processes import kill


def draw(block):
    return block + int.from_bytes(os.urandom(4))


def check():
    with Cluster("--lease", "6") as cluster:
        holders = [cluster.worker(), cluster.worker()]
        cluster.await_workers(2)
        client = cluster.client("ada", default=True)
        zeros = da.zeros(1000, chunks=1000, dtype="i8")
        draws = zeros.map_blocks(draw, meta=np.empty(0, "i8")).persist()
        cluster.worker()
        cluster.await_workers(3)
        for worker in holders:
            send(worker, signal.SIGSTOP)
        if CONTROL:
            kill(*holders)
        until(lambda: cluster.status().counters.get("workers gone", 0) >= 2, 60, "their going")
        kill(*holders)
        client.publish_dataset(latest=(zeros + 1).persist())
        wait_until(lambda: cluster.status().counters.get("values not restored"), 8)

        refusal = within(PROMISE, lambda: client.publish_dataset(latest=draws, override=True))
        found = within(PROMISE, lambda: client.get_dataset("latest").compute()[0])
        say(f"publishing gives {refusal!r}, and reading {found!r}")
        if isinstance(refusal, TimeoutError):
            return "publishing hangs"
        if isinstance(found, Exception):
            return "a sound dataset was replaced with one that had already gone"


main(check)
