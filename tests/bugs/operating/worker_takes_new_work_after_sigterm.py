"""A worker returns from a pause with a dataset that only its owner's read would free. After SIGTERM
it goes on taking work for half its grace. An ``at_most_once`` call that is submitted later starts
there, and is cut off, though it could have waited for the other worker (B6).

In the control no colleague reads the dataset during the pause, so it is taken back at once.
"""

import os
import signal
import time

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.liveness import Cluster

from tidegraph import at_most_once


def draw(block):
    return block + int.from_bytes(os.urandom(4))


def hold(begun, gate):
    begun.touch()
    while not gate.exists():
        time.sleep(0.1)
    return "done"


def check():
    with Cluster("--lease", "6") as cluster:
        (folder := cluster.folder / "gates").mkdir()
        holder = cluster.worker("--drain-grace", "24")
        cluster.await_workers(1)
        ada, bob = cluster.client("ada", default=True), cluster.client("bob")
        draws = da.zeros(1000, dtype="i8").map_blocks(draw, meta=np.empty(0, "i8")).persist()
        ada.publish_dataset(draws=draws, readers="bob")
        send(holder, signal.SIGSTOP)
        until(lambda: cluster.status().counters.get("workers gone"), 60, "the lease to end")
        cluster.worker()
        if not CONTROL:
            borrowed = bob.get_dataset("draws", owner="ada")
            say("Bob gets", repr(within(PROMISE, lambda: borrowed.compute(scheduler=bob.get))))
        busy = ada.submit(hold, folder / "first", folder / "gate")
        until((folder / "first").exists, 60, "the other worker to be busy")
        send(holder, signal.SIGCONT)
        cluster.await_workers(2)
        time.sleep(3)  # for its offers to be answered

        holder.terminate()
        wait_until(lambda: sum(w.state == "active" for w in cluster.status().workers) == 1, 2)
        once = ada.submit(at_most_once(hold), folder / "second", folder / "gate")
        say("it exits with", holder.wait(PROMISE))
        (folder / "gate").touch()
        busy.result(PROMISE)
        if (found := within(PROMISE, once.result)) != "done":
            return f"a call that was made after SIGTERM gives {found!r}"


main(check)
