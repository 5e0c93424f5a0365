"""One death fails a detached job that reads persisted data, once its client has left.

The data is unseeded (or, with ``--file``, loaded from files that have been removed since). ``persist``
has returned, so each chunk is on two workers. The analyst submits a detached job on it, and exits.
Both copies of a chunk are then dropped as soon as the job's first step has read it. One worker dies
later, the job needs the chunk again, it comes out differently, and the job fails.

With ``--attached`` nothing is detached and the client stays: it merely has no variable for the data.
With ``--control`` the client stays open, and keeps its variable. The same death is survived.
"""

import gc
import os
import sys
import time

import dask
import numpy as np
from kit import CONTROL, kill, main, until
from kit.core import Cluster

import tidegraph

FILE, ATTACHED = "--file" in sys.argv, "--attached" in sys.argv
SIZE = 4_000_000  # 32 MB


def draw(path):
    return np.load(path) if FILE else np.random.default_rng().random(SIZE)


def clean(x):
    return x * 2


def fit(x, folder, n):
    open(f"{folder}/fit-{n}", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return float(x.sum())


def scenario():
    with Cluster() as cluster:
        workers = cluster.add_workers(3)
        ada, folder = cluster.user("ada"), cluster.shared
        paths = [f"{folder}/{n}.npy" for n in range(3)]
        for path in paths if FILE else ():
            np.save(path, np.random.default_rng().random(SIZE))
        client = tidegraph.Client(ada, progress=False)
        data = client.persist(*[dask.delayed(draw)(path) for path in paths])
        expected = list(client.compute(*[dask.delayed(lambda x: float(clean(x).sum()))(x) for x in data]))
        for path in paths if FILE else ():
            os.remove(path)
        cleaned = [dask.delayed(clean)(x) for x in data]
        fits = [dask.delayed(fit)(x, folder, n) for n, x in enumerate(cleaned)]
        peaks = [dask.delayed(np.max)(x) for x in cleaned]
        job = client.submit(*fits, *peaks, detach=not ATTACHED)
        name = job.id
        if ATTACHED:
            del data, cleaned, fits, peaks
            gc.collect()
        elif not CONTROL:
            client.close()
        until(lambda: all(os.path.exists(f"{folder}/fit-{n}") for n in range(3)), 30, "the fits")
        time.sleep(3)
        kill(workers[0])
        time.sleep(1)
        open(f"{folder}/go", "w").close()
        if not (CONTROL or ATTACHED):
            client = tidegraph.Client(ada, progress=False)
            job = client.job(name)
        try:
            got = list(job.result(60)[:3])
        except tidegraph.TidegraphError as error:
            print(f"LOST: {type(error).__name__}: {error}"[:400])
            return True
        finally:
            counters = cluster.status()["counters"]
            print({k: counters.get(k, 0) for k in ("workers gone", "retired outputs released", "retired outputs reclaimed", "cuts taken")})
        print("right" if got == expected else "WRONG")
        return got != expected


main(scenario)
