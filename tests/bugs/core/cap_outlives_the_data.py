"""A user who was once over a memory cap, and has freed everything, has their next small call failed.

A user whose finished data has been over the cap for 10 s has each new graph that holds values ended.
The count of those seconds is brought up to date only for users who have a graph. So once the user has
freed it all, it stays where it was, for days and across restarts. Their next future or ``persist`` that
finishes before the next tick fails for a cap of 20 MB, though it holds 100 kB.

With ``--control`` the data is freed after 3 s. With ``--lifted`` the administrator also lifts the cap.
"""

import sys
import time

from kit import CONTROL, main, until
from kit.core import Cluster

import tidegraph


def make(size):
    return b"x" * size


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(1)
        files = {name: cluster.user(name) for name in ("ada", "bob", "cy")}
        for name in files:
            cluster.command("user", "cap", name, "--memory", "20MB")
        time.sleep(2)
        clients = [tidegraph.Client(file, progress=False) for file in files.values()]
        kept = [client.submit(make, 30_000_000) for client in clients]
        tidegraph.wait(kept)
        time.sleep(3 if CONTROL else 13)
        del kept
        until(lambda: not clients[0].status().cluster.graphs, 20, "the data to be freed")
        for name in files if "--lifted" in sys.argv else ():
            cluster.command("user", "cap", name, "--memory", "0")
        time.sleep(4)
        failed = 0
        for client in clients:  # three, since a tick may come while the call runs
            try:
                client.submit(make, 100_000).result(30)
            except tidegraph.TidegraphError as error:
                failed += 1
                print(f"with nothing held, 100 kB failed: {error!r}")
        return failed > 0


main(scenario)
