"""Ada publishes an irreplaceable dataset of 48 MB, and has one call running, which only sleeps. Bob
submits a job that is too large for the cluster. Her dataset's second copies are deleted to make
room for it, since she has some work. Then one worker is killed, and the dataset is lost.

A dataset's second copies should go only for its owner's or readers' work, not for Bob's.

With --control Ada has no call running.
"""

import time

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, Background, kill, main, say, until, within
from kit.liveness import Cluster


def measure(block):
    time.sleep(0.2)
    return block + np.random.default_rng().random()


def check():
    with Cluster() as cluster:
        workers = [cluster.worker("--machine", name, memory="500MB", disk="100m") for name in "abc"]
        cluster.await_workers(3)
        bob, ada = cluster.client("bob"), cluster.client("ada", default=True)
        field = da.ones(6_000_000, chunks=250_000).map_blocks(measure, dtype="f8").persist()
        ada.publish_dataset(field=field)
        expected = field.sum().compute()

        naps = [] if CONTROL else [ada.submit(time.sleep, 300)]
        large = da.random.default_rng(0).random((400, 10**6), chunks=(1, -1))
        job = Background(bob.persist, large)

        def is_full():
            return any(worker.state == "full" for worker in cluster.status().workers)

        until(is_full, 60, "Bob's job to fill a worker")
        time.sleep(4)
        say(cluster.summary())
        kill(workers[0])
        ada.cancel(naps)
        until(job.ended.is_set, 90, "Bob's job to end")
        total = within(PROMISE, lambda: ada.get_dataset("field").sum().compute())
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
