"""A loop's next step deletes the pack that a drain has just saved, and that this very step needs.

``x = step(x).persist()`` draws unseeded numbers. The storage is away while the loop's own rounds try to save ``x``, and is then back.
The only worker drains and saves ``x``, and its machine is taken (here: frozen, so that its port is silent). Within the lease the
loop takes its next step and lets go of ``x``, whose pack is deleted since the scheduler has yet to give that worker up.

With ``--control`` the storage is never away. With ``--keep`` it is, but the loop keeps its handle on ``x``.
"""

import gc
import os
import pathlib
import signal
import sys
import tempfile
import time

import dask
import numpy as np
from kit import CONTROL, HarnessError, kill, main, send, until
from kit.core import Cluster

import tidegraph


def step(x):
    time.sleep(0.3)
    return x + np.random.default_rng().random(100_000)


def scenario():
    root = tempfile.TemporaryDirectory()
    (storage := pathlib.Path(root.name, "mount")).mkdir()
    with root, Cluster("--checkpoint-dir", str(storage), "--checkpoint-seconds", "1") as cluster:
        (worker,) = cluster.add_workers(1)
        client = tidegraph.Client(cluster.user("ada"), progress=False)

        def packs():
            return sorted(str(x.relative_to(x.parents[1])) for x in storage.glob("*/*/*.pack"))

        def persist(x, **how):
            made = client.persist(x, **how)
            return made[0] if isinstance(made, (tuple, list)) else made

        if not CONTROL:
            storage.rename(away := storage.with_name("away"))
        x = 0
        for _ in range(5):
            x = persist(dask.delayed(step)(x))
            gc.collect()
            time.sleep(1.2)
        expected = client.submit(x).result(30).sum()
        time.sleep(1)
        if not CONTROL:
            away.rename(storage)
        time.sleep(3)
        print("before the drain:", packs())
        worker.terminate()
        until(packs, 20, "the drain's pack")
        time.sleep(3)
        print("saved:", packs(), {k: n for k, n in cluster.status()["counters"].items() if "packs" in k})
        send(worker, signal.SIGSTOP)
        _kept = x if "--keep" in sys.argv else None
        x = persist(dask.delayed(np.sum)(x), wait=False)
        gc.collect()
        time.sleep(3)
        print("after the next step:", packs())
        kill(worker)
        cluster.add_workers(1)
        try:
            return client.submit(x).result(50) != expected
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


main(scenario)
