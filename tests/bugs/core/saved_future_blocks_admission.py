"""A saved future that no worker can hold keeps every user's large graphs from being admitted.

The only large worker drains, and ``--checkpoint-dir`` takes a finished future that the remaining worker cannot
hold. Nobody asks for it, so it is kept. Its graph has an output left, and so is taken to be about to end and make
room. Another user's graph that is past ``--memory-budget`` queues for ever on an idle cluster. The budget is set low
here only to keep the graphs small.

With ``--control`` the large worker stays.
"""

import tempfile
import threading
import time

from kit import CONTROL, HarnessError, main
from kit.core import Cluster

import tidegraph

TASKS = 30_000  # about 2.8 MB of the budget


def large_graph(name):
    graph = {(name, i): (abs, i) for i in range(TASKS)}
    graph[name] = (list, list(graph))
    return graph, name


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--memory-budget", "5MB", "--checkpoint-dir", storage.name) as cluster:
        (large,) = cluster.add_workers(1, "--drain-grace", "6")
        ada = tidegraph.Client(cluster.user("ada"), progress=False)
        future = ada.submit(bytes, 200_000_000)
        ada.submit(len, future).result(60)
        with tidegraph.Client(cluster.user("cy"), progress=False) as cy:
            cy.submit(*large_graph("a"), detach=True).result()
        cluster.add_workers(1, "--memory-limit", "150MB")
        if not CONTROL:
            large.terminate()
            large.wait(60)
            if not cluster.status()["counters"].get("packs saved"):
                raise HarnessError("the drain saved nothing")

        bob = tidegraph.Client(cluster.user("bob"), progress=False)
        answers = []
        call = threading.Thread(target=lambda: answers.append(bob.get(*large_graph("b"))), daemon=True)
        began = time.monotonic()
        call.start()
        call.join(75)
        if answers:
            print(f"the other user's graph took {time.monotonic() - began:.1f} s")
            return answers != [list(range(TASKS))]
        print("the other user's graph is not done after 75 s:")
        print(cluster.command("status"))
        return True


main(scenario)
