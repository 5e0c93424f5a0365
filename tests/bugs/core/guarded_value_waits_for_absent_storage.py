"""After a restart that cannot reach ``--checkpoint-dir``, a repeatable graph waits for ever for a value that it could make again.

``persist(wait=False)`` has two results that come of one shared, deterministic value, and a reader is waiting for one. A drain saves
that value. The scheduler is restarted while the storage cannot be reached, where checkpoints are said to count as lost.

With ``--control`` the storage is there.
"""

import os
import tempfile
import time

import dask
import numpy as np
from kit import CONTROL, HarnessError, kill, main, until
from kit.core import Cluster

import tidegraph


def base(folder):
    while not os.path.exists(f"{folder}/begin"):
        time.sleep(0.05)
    return np.arange(100_000.0)


def slow(x, n, folder):
    open(f"{folder}/started", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return x[:1000] + n


def scenario():
    root = tempfile.TemporaryDirectory()
    os.makedirs(storage := f"{root.name}/mount/checkpoints")
    flags = "--checkpoint-dir", storage, "--state-dir", f"{root.name}/state", "--lease", "5"
    with root, Cluster(*flags) as cluster:
        folder = cluster.shared
        workers = cluster.add_workers(2, "--drain-grace", "6")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        x = dask.delayed(base)(folder)
        a, _ = client.persist(*(dask.delayed(slow)(x, n, folder) for n in (1, 2)), wait=False)
        reader = client.submit(a)
        time.sleep(1)
        open(f"{folder}/begin", "w").close()
        until(lambda: os.path.exists(f"{folder}/started"), 30, "the slow task")
        for worker in workers:
            worker.terminate()
        for worker in workers:
            worker.wait(60)
        counters = cluster.status()["counters"]
        if not counters.get("packs saved"):
            raise HarnessError(f"the drain saved nothing: {counters}")
        open(f"{folder}/go", "w").close()
        kill(cluster.scheduler)
        if not CONTROL:
            os.rename(f"{root.name}/mount", f"{root.name}/away")
            open(f"{root.name}/mount", "w").close()
        cluster.start_scheduler()
        time.sleep(3)
        cluster.add_workers(1)
        try:
            return not (reader.result(35) == np.arange(1000.0) + 1).all()
        except TimeoutError:
            print("no result after seven leases")
            return True


main(scenario)
