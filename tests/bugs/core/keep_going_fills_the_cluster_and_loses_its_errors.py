"""A job with keep_going multiplies each of 200 chunks by one mask, and sums it. It streams, so it needs
room for only a few. The mask's file is missing.

The job should raise that task's error, and keep its work for a retry. Instead it goes on to load
chunks that nothing can read, until the cluster is full. It then fails for want of room, with no word
of the task that raised, and cannot be retried.

With --control there is no keep_going.
"""

import os
import time

import dask
import numpy as np
from kit import CONTROL, Background, main, say, within
from kit.liveness import Cluster

CHUNKS = 200


def load(n):
    time.sleep(0.1)
    return np.full(1_000_000, float(n))


def check():
    with Cluster() as cluster:
        cluster.worker(disk="100M")
        cluster.await_workers(1)
        ada, path = cluster.client("ada"), cluster.root / "mask.npy"
        mask = dask.delayed(np.load)(path)
        sums = [(dask.delayed(load)(n) * mask).sum() for n in range(CHUNKS)]
        job = ada.submit(dask.delayed(sum)(sums), keep_going=not CONTROL)
        call = Background(job.result)
        call.wait(120, cluster.summary)
        say(call)
        np.save(path, 1.0)
        again = within(120, lambda: job.retry().result())
        if not isinstance(call.error, FileNotFoundError) or again != 1e6 * sum(range(CHUNKS)):
            return f"the job gave {call}, and its retry {again!r}"


main(check)
