"""A user's one long task, begun on an idle cluster, keeps their other graphs from getting any slot.

A run is billed as it lasts, even while nobody else wants a slot. A user who comes later starts from the front
of the queue, which has not moved, and so is owed all of that time. The first user has a run, and so never counts
as starved. Their next call waits until the other has used as much: the longer the task has run, the longer.

With ``--control`` the long task begins just before the other user's work.
"""

import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(3)
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        long = ada.submit(time.sleep, 3600)  # noqa: F841
        time.sleep(1 if CONTROL else 40)
        graph = {("t", i): (time.sleep, 0.3) for i in range(5000)}
        busy = bob.submit(graph, list(graph))  # noqa: F841
        time.sleep(3)
        began = time.monotonic()
        try:
            ada.submit(abs, -1).result(30)
        except TimeoutError:
            print("a trivial call has had no slot for 30 s, while an equal user has had two of three")
            return True
        print(f"the call took {time.monotonic() - began:.1f} s")
        return False


main(scenario)
