"""Ada publishes an irreplaceable dataset of 48 MB. Bob's map fills the cluster, and he keeps the
futures that finished. Ada submits ``abs(-1)``, for which her dataset's second copies are deleted.
Then one worker is killed, and the dataset is lost (B8, C12).

A call that needs no room should not cost a dataset its copies. With --control Ada submits nothing.
"""

import time

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, kill, main, say, until, within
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

        his = bob.map(lambda n: np.full(1_000_000, float(n)), range(300))
        until(lambda: all(future.done() for future in his), 120, "Bob's calls to end")
        if not CONTROL:
            say("Ada's call gave", within(PROMISE, ada.submit(abs, -1).result))
        time.sleep(10)  # for copies to be made again
        say(cluster.summary("copies dropped"))
        kill(workers[0])
        bob.close()
        until(lambda: all(w.state == "active" for w in cluster.status().workers), 60, "room")
        total = within(PROMISE, lambda: ada.get_dataset("field").sum().compute())
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
