"""While the scheduler knows that storage is away, a guarded value of an unread graph is written off with no wait at all.

``persist(wait=False)`` has two results that come of one unseeded value, and a reader waits for the slow one. Both workers
drain. The scheduler is restarted while the storage cannot be reached, a worker joins, and 3 s later the scheduler is restarted with the storage.
Every pack is intact. The quick result is restored and read, but the value behind it is being drawn again, and the whole graph fails.

With ``--long`` it is away for over two leases. With ``--control`` the storage is there at both restarts.
"""

import contextlib
import os
import sys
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
    time.sleep(15 if os.path.exists(f"{folder}/go") else 6)
    return np.random.default_rng().random(100_000)


def quick(x):
    return x[:1000].copy()


def slow(x, _, folder):
    open(f"{folder}/started", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return x[:1000].copy()


def stop(process):
    process.terminate()
    process.wait(60)


def count_workers(cluster):
    with contextlib.suppress(HarnessError):
        return len(cluster.status()["workers"])


def scenario():
    root = tempfile.TemporaryDirectory()
    os.makedirs(storage := f"{root.name}/mount/checkpoints")
    with root, Cluster("--checkpoint-dir", storage, "--state-dir", f"{root.name}/state") as cluster:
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
        stop(cluster.scheduler)
        if not CONTROL:
            os.rename(f"{root.name}/mount", f"{root.name}/away")
            open(f"{root.name}/mount", "w").close()
        cluster.start_scheduler()
        cluster.spawn("worker", "--memory-limit", "1GB")
        until(lambda: count_workers(cluster) == 1, 30, "a worker")
        time.sleep(38 if "--long" in sys.argv else 3)
        print({name: n for name, n in cluster.status()["counters"].items() if "restored" in name})
        stop(cluster.scheduler)
        if not CONTROL:
            os.unlink(f"{root.name}/mount")
            os.rename(f"{root.name}/away", f"{root.name}/mount")
        cluster.start_scheduler()
        cluster.spawn("worker", "--memory-limit", "1GB")
        until(lambda: count_workers(cluster) == 2, 30, "another worker")
        time.sleep(1)
        try:
            first = client.submit(a).result(40)
            return not all((client.submit(y).result(40) == first).all() for y in (a, b))
        except tidegraph.SchedulerUnavailable:
            raise
        except tidegraph.TidegraphError as error:
            print(f"LOST: {type(error).__name__}: {error}"[:300])
            return True


main(scenario)
