"""Calls each save a random model, and give its weights. Both holders are paused for over a lease.
Meanwhile their owner starts a reader of each, so they run again. She reads only the last one's
failure. The others are a job's and a call's.

The holders then bring the old weights back. The first two disagree with their files, though no read
of them has raised (B1). An error would do, after which they should return.

In the control she starts nothing.
"""

import os
import signal

import dask
import numpy as np
from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.liveness import Cluster

from tidegraph import wait


def train(path):
    path.write_text(str(weight := int.from_bytes(os.urandom(4))))
    return np.full(10_000, weight)


def check():
    with Cluster("--lease", "6") as cluster:
        (folder := cluster.folder / "models").mkdir()
        holders = [cluster.worker(), cluster.worker()]
        cluster.await_workers(2)
        client = cluster.client("ada", default=True)
        paths = [folder / name for name in ("job", "call", "read")]
        wait(weights := client.map(train, paths))
        cluster.worker()
        cluster.await_workers(3)

        def count(name):
            return cluster.status().counters.get(name, 0)

        def read(future):
            return within(PROMISE, lambda: str(future.result()[0]))

        for worker in holders:
            send(worker, signal.SIGSTOP)
        until(lambda: count("workers gone") >= 2, 60, "the leases to end")
        if not CONTROL:
            readers = [client.submit(dask.delayed(len)(weights[0])), *client.map(len, weights[1:])]
            until(lambda: all(x.done() for x in readers), 60, "the readers to fail")
            say(readers[-1].exception())
        for worker in holders:
            send(worker, signal.SIGCONT)
        cluster.await_workers(3)
        if not wait_until(lambda: weights[-1].status == "finished", PROMISE):
            return "the value whose failure was read did not return"
        wait_until(lambda: all(x.status == "finished" for x in weights), 3)
        for future, path in zip(weights[:2], paths, strict=False):
            if isinstance(found := read(future), str) and found != path.read_text():
                return f"the input of the {path.name} disagrees with its file, and no read raised"
        if not wait_until(lambda: all(isinstance(read(x), str) for x in weights), PROMISE):
            return "the old values did not return"


main(check)
