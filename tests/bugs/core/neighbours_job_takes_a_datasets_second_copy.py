"""Ada publishes an irreplaceable dataset of 2 MB, with two copies on three machines. Bob submits a
job that is too large for the cluster. As soon as a worker is full, the scheduler deletes the second
copies of Ada's chunks there, though that frees next to nothing. Then one worker is killed.

One death should not lose a confirmed dataset. Bob's unfinished job should give way instead.

With --storage the scheduler has a --checkpoint-dir. With --control Bob's job fits.
"""

import sys
import tempfile
import time

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, Background, kill, main, say, until, within
from kit.liveness import Cluster


def measure(block):
    time.sleep(0.2)
    return block + np.random.default_rng().random()


def check():
    storage = tempfile.TemporaryDirectory()
    flags = ["--checkpoint-dir", storage.name] if "--storage" in sys.argv else []
    with storage, Cluster(*flags) as cluster:
        workers = [cluster.worker("--machine", name, memory="500MB", disk="100m") for name in "abc"]
        cluster.await_workers(3)
        bob, ada = cluster.client("bob"), cluster.client("ada", default=True)
        field = da.ones(240_000, chunks=10_000).map_blocks(measure, dtype="f8").persist()
        ada.publish_dataset(field=field)
        expected = field.sum().compute()

        large = da.random.default_rng(0).random((8 if CONTROL else 400, 10**6), chunks=(1, -1))
        job = Background(bob.persist, large)

        def is_full():
            return any(worker.state == "full" for worker in cluster.status().workers)

        until(lambda: job.ended.is_set() or is_full(), 60, "Bob's job to end or fill a worker")
        time.sleep(4)
        say(cluster.summary())
        kill(workers[0])
        until(job.ended.is_set, 90, "Bob's job to end")
        say(job)
        total = within(PROMISE, lambda: ada.get_dataset("field").sum().compute())
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
