"""Two arrays are persisted in one call. The first is published. The second, which has unseeded
noise and shares no task with the first, is dropped. Then one worker is killed and replaced.

The dataset is deterministic, so it should be made again. Instead the dropped array is made again
too, comes out differently, and fails the whole persisted graph, and the dataset is lost for good.

With --intact the dataset cannot be made again, but a second worker holds a copy of each of its
chunks and is never touched. The other array is too large for that worker. The copies are deleted.
With --kept the script keeps the second array, which may then fail, but only by itself.
With --control the arrays are persisted in two calls.
"""

import gc
import sys
import time

import dask
import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, kill, main, say, until, within
from kit.liveness import Cluster

INTACT = "--intact" in sys.argv


def add_noise(block):
    return block + np.random.default_rng().random()


def check():
    with Cluster() as cluster:
        large = cluster.worker(memory="3GB")
        cluster.await_workers(1)
        client = cluster.client("ada", default=True)
        field = da.arange(100_000, chunks=25_000, dtype="f8") * 2
        if INTACT:
            field = field.map_blocks(add_noise, dtype="f8")
        trial = da.ones(50_000_000 if INTACT else 100_000, chunks=-1)
        trial = trial.map_blocks(add_noise, dtype="f8")
        field, trial = (field.persist(), trial.persist()) if CONTROL else dask.persist(field, trial)
        client.publish_dataset(field=field)
        expected = field.sum().compute()
        if "--kept" not in sys.argv:
            del trial
            gc.collect()
        if INTACT:
            cluster.worker(memory="350MB")
            cluster.await_workers(2)
        time.sleep(5)  # second copies are ordered once a second

        kill(large)
        cluster.worker(memory="3GB")
        until(lambda: cluster.status().counters["workers joined"] == 2 + INTACT, 60, "a new worker")
        time.sleep(6)  # what was lost is made again unasked
        total = within(PROMISE, lambda: client.get_dataset("field").sum().compute())
        say(total)
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
