"""A persisted graph's shared values get no second copies if its reader came before the second worker did.

``persist(wait=False)`` of two results that come of one unseeded value, and a reader of the quick one, are submitted
while one worker is there. Two more join once the value is made, and before anything is read. One death fails the graph.

With ``--crowded`` the workers are there first, but forty graphs of another user wait for a GPU. They divide the room
for such copies, so that 8 MB is too much in a cluster of 3 GB. With ``--control`` there is neither.
"""

import os
import sys
import time

import dask
import numpy as np
from kit import CONTROL, HarnessError, family, kill, main, until
from kit.core import Cluster

import tidegraph


def draw(size, folder):
    while not os.path.exists(f"{folder}/begin"):
        time.sleep(0.05)
    return np.random.default_rng().random(size)


def quick(x):
    return x[:1000].copy()


def slow(x, _, folder):
    with open(f"{folder}/pid.new", "w") as file:
        file.write(str(os.getpid()))
    os.rename(f"{folder}/pid.new", f"{folder}/pid")
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return x[:1000].copy()


def scenario():
    crowded = "--crowded" in sys.argv
    with Cluster() as cluster:
        folder = cluster.shared
        cluster.add_workers(3 if CONTROL or crowded else 1)
        if crowded:
            bob = tidegraph.Client(cluster.user("bob"), progress=False)
            with dask.annotate(resources={"GPU": 1}):
                waiting = [bob.submit(dask.delayed(abs)(n)) for n in range(40)]  # noqa: F841
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        x = dask.delayed(draw)(1_000_000, folder)
        a = dask.delayed(quick)(x)
        a, b = client.persist(a, dask.delayed(slow)(x, a, folder), wait=False)
        reader = client.submit(a)
        time.sleep(1)
        open(f"{folder}/begin", "w").close()
        until(lambda: os.path.exists(f"{folder}/pid"), 30, "the slow task")
        if len(cluster.workers) == 1:
            cluster.add_workers(2)
        first = reader.result(30)
        time.sleep(2)
        print("shared values guarded:", cluster.status()["counters"].get("shared values guarded", 0))
        pid = int(open(f"{folder}/pid").read())
        victims = [w for w in cluster.workers if pid in family(w.pid)]
        if len(victims) != 1:
            raise HarnessError("the slow task's worker is not known")
        kill(victims[0])
        open(f"{folder}/go", "w").close()
        try:
            return not (client.submit(b).result(40) == first).all()
        except tidegraph.TidegraphError as error:
            print(f"LOST: {type(error).__name__}: {error}"[:300])
            return True


main(scenario)
