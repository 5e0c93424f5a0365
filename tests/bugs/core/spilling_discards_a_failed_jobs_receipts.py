"""Ada's detached job places an order with an at_most_once task, which returns a receipt of a few
bytes. It also loads 160 MB, and then fails for a missing file. Before she retries, Bob runs a job
that spills a little to a disk with ample room. There is no fault.

The retry should finish, making again whatever had to make way. But the receipt was discarded with
the rest, so the job can never finish, and the order's result is lost.

With --control Bob's job does not spill.
"""

import contextlib
import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, main, say, within
from kit.liveness import Cluster

import tidegraph


@tidegraph.at_most_once
def order():
    return "receipt 17"


def report(receipt, blocks, path):
    return receipt, len(blocks), Path(path).read_text()


def slow_sum(block):
    time.sleep(0.1)
    return block.sum(keepdims=True)


def check():
    with Cluster() as cluster:
        cluster.worker(memory="1GB")
        cluster.await_workers(1)
        ada, bob, path = cluster.client("ada"), cluster.client("bob"), cluster.root / "title.txt"
        blocks = [dask.delayed(np.full)(10**6, number) for number in range(20)]
        last = dask.delayed(report)(dask.delayed(order)(), blocks, str(path))
        job = ada.submit(last, detach=True)
        with contextlib.suppress(FileNotFoundError):
            job.result()

        data = da.random.default_rng(0).random((5 if CONTROL else 70, 10**6), chunks=(1, -1))
        bob.compute(bob.persist(data).map_blocks(slow_sum, chunks=(1, 1), dtype="f8"))
        say(cluster.summary("suspended graphs that made way"))

        path.write_text("title")
        result = within(PROMISE, lambda: job.retry().result())
        if result != ("receipt 17", 20, "title"):
            return f"the retry gave {result!r}"


main(check)
