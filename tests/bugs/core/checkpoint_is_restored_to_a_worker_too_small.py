"""A large checkpointed value is read back onto a worker that is too small for it, and kills it, again and again.

With ``--checkpoint-dir``. The value is 350 MB, and its large worker dies. Another large one is idle, but the
value is restored to one of 200 MB. A thread stands in for the small workers' containers: it kills one
at 1.5 times its limit, and starts it again. With ``--control`` the small workers are large too.
"""

import contextlib
import os
import sys
import threading
import time

import dask
from kit import CONTROL, kill, main, until
from kit.core import Cluster

import tidegraph

LIMIT = 1_500_000_000 if CONTROL else 200_000_000


def resident(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/statm") as file:
        return int(file.read().split()[1]) * 4096
    return 0


def make():
    time.sleep(22)
    return b"x" * 350_000_000


def gate(folder):
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return 0


def scenario():
    cluster = Cluster()
    cluster.flags = "--checkpoint-dir", f"{cluster.folder}/checkpoints"
    with cluster:
        large = "--memory-limit", "1500MB", "--machine", "large", "--resources", "BIG=1"
        small = "--memory-limit", str(LIMIT), "--machine", "small", "--resources", "SMALL=1"
        (holder,) = cluster.add_workers(1, *large)
        kills, over = [], threading.Event()

        def contain(worker):
            while not over.wait(0.003):
                if resident(worker.pid) > 1.5 * LIMIT:
                    kill(worker)
                    kills.append(worker)
                    worker = cluster.spawn("worker", *small)

        containers = [threading.Thread(target=contain, args=(w,)) for w in cluster.add_workers(3, *small)]
        for container in containers:
            container.start()
        try:
            with tidegraph.Client(cluster.user("ada"), progress=False) as client:
                with dask.annotate(resources={"SMALL": 1}):
                    opened = dask.delayed(gate)(cluster.shared)
                with dask.annotate(resources={"BIG": 1}):
                    size = dask.delayed(lambda x, _: len(x))(dask.delayed(make)(), opened)
                job = client.submit(size)
                until(lambda: cluster.status()["counters"].get("packs saved"), 60, "a checkpoint")
                cluster.add_workers(1, *large)
                kill(holder)
                open(f"{cluster.shared}/go", "w").close()
                began = time.monotonic()
                try:
                    print(job.result(int(os.environ.get("WAIT", 25))), f"after {time.monotonic() - began:.0f} s")
                except (TimeoutError, tidegraph.TidegraphError) as error:
                    print(f"{type(error).__name__}: {error}"[:200])
        finally:
            over.set()
            for container in containers:
                container.join()
        print(f"small workers were killed {len(kills)} times")
        return bool(kills)


main(scenario)
