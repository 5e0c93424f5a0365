"""A plain long task that shares a worker with a busy GPU is held to be in the way of a task that waits for that GPU.

The GPU's worker has two slots: Cy's call has the GPU, Ada's plain one has the other slot, and Dee's waits for the GPU. Ada's
slot would not help it, but the front of the queue stays still. Once Bob comes, her next call has no slot for as long again.

With ``--control`` Dee has no call.
"""

import time

import dask
from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(1, "--resources", "GPU=1", "--slots", "2")
        names = "ada", "bob", "cy", "dee"
        ada, bob, cy, dee = (tidegraph.Client(cluster.user(x), progress=False) for x in names)
        with dask.annotate(resources={"GPU": 1}):
            training = [x.submit(time.sleep, 3600) for x in ([cy] if CONTROL else [cy, dee])]  # noqa: F841

        long = ada.submit(time.sleep, 3600)  # noqa: F841
        time.sleep(2)
        cluster.add_workers(3)
        time.sleep(40)
        graph = {("t", i): (time.sleep, 0.3) for i in range(5000)}
        busy = bob.submit(graph, list(graph))  # noqa: F841
        time.sleep(3)
        began = time.monotonic()
        try:
            ada.submit(abs, -1).result(30)
        except TimeoutError:
            print("a trivial call has had no slot for 30 s, while an equal user has had two")
            return True
        print(f"the call took {time.monotonic() - began:.1f} s")
        return False


main(scenario)
