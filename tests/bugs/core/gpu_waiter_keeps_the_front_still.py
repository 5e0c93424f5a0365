"""A task that waits for a GPU makes another user owe all the time that their long task ran on an idle cluster.

The front of the queue keeps up with a long run only while nobody else waits. A third user's task that no worker can
run counts as waiting. So once a second user comes, the first one's next call has no slot for as long again.

With ``--control`` nobody waits for a GPU.
"""

import time

import dask
from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(3)
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        if not CONTROL:
            cy = tidegraph.Client(cluster.user("cy"), progress=False)
            with dask.annotate(resources={"GPU": 1}):
                waiting = cy.submit(abs, -1)  # noqa: F841
        long = ada.submit(time.sleep, 3600)  # noqa: F841
        time.sleep(40)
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
