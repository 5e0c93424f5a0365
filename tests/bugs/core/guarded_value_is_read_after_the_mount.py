"""A guarded value that a drain saved is written off at once if nothing of its graph has been read yet.

``persist(wait=False)`` has two results that come of one unseeded value, and a reader waits for the slow one. Both workers
drain. The next joins 3 s before the storage is mounted. The quick result is waited for, restored and read, but the value
behind it is being drawn again by then, and the whole graph fails.

With ``--control`` the storage is there in time.
"""

import os
import shutil
import tempfile
import time

import dask
import numpy as np
from kit import CONTROL, HarnessError, main, until
from kit.core import Cluster

import tidegraph


def draw(folder):
    while not os.path.exists(f"{folder}/begin"):
        time.sleep(0.05)
    time.sleep(6)
    return np.random.default_rng().random(100_000)


def quick(x):
    return x[:1000].copy()


def slow(x, _, folder):
    open(f"{folder}/started", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return x[:1000].copy()


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        folder = cluster.shared
        workers = cluster.add_workers(2, "--drain-grace", "6")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        x = dask.delayed(draw)(folder)
        a = dask.delayed(quick)(x)
        a, b = client.persist(a, dask.delayed(slow)(x, a, folder), wait=False)
        _reader = client.submit(b)
        time.sleep(1)
        open(f"{folder}/begin", "w").close()
        until(lambda: os.path.exists(f"{folder}/started"), 30, "the slow task")
        for worker in workers:
            worker.terminate()
        for worker in workers:
            worker.wait(60)
        counters = cluster.status()["counters"]
        if not (counters.get("packs saved") and counters.get("shared values guarded")):
            raise HarnessError("the drain saved nothing")
        open(f"{folder}/go", "w").close()
        if not CONTROL:
            os.rename(storage.name, f"{storage.name}.away")
            os.mkdir(storage.name)  # the bare mount point
        cluster.add_workers(1)
        time.sleep(3)
        if not CONTROL:
            shutil.rmtree(storage.name)
            os.rename(f"{storage.name}.away", storage.name)
        try:
            first = client.submit(a).result(40)
            return not all((client.submit(y).result(40) == first).all() for y in (a, b))
        except tidegraph.TidegraphError as error:
            print(f"LOST: {type(error).__name__}: {error}"[:300])
            return True


main(scenario)
