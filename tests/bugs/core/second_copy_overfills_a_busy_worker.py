"""Another user's second copy takes a busy worker far over its limit, so its container kills it. No fault.

Two workers of 1 GB, with one slot each, and room to spill. Bob's at_most_once task uses 700 MB on one.
Ada's future of 800 MB is made on the other, and its second copy is fetched whole into the memory of Bob's.
A thread stands in for that worker's container, and generously kills it only at 1.3 times its limit.
With ``--control`` Ada's future is 100 MB.
"""

import contextlib
import os
import sys
import threading
import time

from kit import CONTROL, family, kill, main, until
from kit.core import Cluster

import tidegraph

LIMIT = 1_000_000_000


def resident(pid):
    """Each page once, however many of the worker's processes share it."""
    total = 0
    for member in family(pid):
        with contextlib.suppress(OSError), open(f"/proc/{member}/smaps_rollup") as file:
            total += sum(int(x.split()[1]) * 1024 for x in file if x.startswith(("Pss_Anon", "Pss_Shmem")))
    return total


def publish(folder):
    data = b"x" * 700_000_000
    open(f"{folder}/begun", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return len(data)


def make(size):
    import numpy as np

    return np.zeros(size, "u1")


def scenario():
    with Cluster() as cluster:
        flags = "--memory-limit", str(LIMIT), "--no-share-memory"
        cluster.add_workers(1, *flags, "--machine", "a", "--resources", "A=1")
        (busy,) = cluster.add_workers(1, *flags, "--machine", "b", "--resources", "B=1")
        peak, over = [0], threading.Event()

        def contain():
            while not over.wait(0.005) and busy.poll() is None:
                peak[0] = max(peak[0], resident(busy.pid))
                if peak[0] > 1.3 * LIMIT:
                    kill(busy)

        container = threading.Thread(target=contain)
        container.start()
        try:
            ada, bob = (tidegraph.Client(cluster.user(x), progress=False) for x in ("ada", "bob"))
            job = bob.submit(tidegraph.at_most_once(publish), cluster.shared, resources={"B": 1}, detach=True)
            until(lambda: os.path.exists(f"{cluster.shared}/begun"), 30, "Bob's task")
            time.sleep(2)
            print(f"Bob's worker has {peak[0] / 1e6:.0f} MB")
            future = ada.submit(make, 100_000_000 if CONTROL else 800_000_000, resources={"A": 1})
            tidegraph.wait(future, 40)
            time.sleep(2)
            open(f"{cluster.shared}/go", "w").close()
            print(f"and reached {peak[0] / 1e6:.0f} MB; Ada's future is {future.status}")
            try:
                job.result(30)
            except tidegraph.TidegraphError as error:
                print(f"LOST: {type(error).__name__}: {error}"[:250])
                return True
        finally:
            over.set()
            container.join()


main(scenario)
