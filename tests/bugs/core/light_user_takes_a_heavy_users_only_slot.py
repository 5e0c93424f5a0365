"""A user of weight 1 takes the only slot of a user of weight 12, who is then never given one.

Two users of weight 12 have one of two slots each, so each is a hair over a share of 0.96. A third, who is
due 0.08, gets one of them. The victim's graph has now lost a run, and so nothing is ever ended for it,
although neither running task has been ended before, and one belongs to a user who has 12 times their share.

With ``--control`` the third user's task is brief. With ``--effects`` the tasks may have side effects.
"""

import sys
import time

from kit import CONTROL, main, until, wait_until
from kit.core import Cluster

import tidegraph


def work(seconds):
    time.sleep(seconds)
    return seconds


def scenario():
    with Cluster() as cluster:
        for name in "ab":
            cluster.add_workers(1, "--machine", name)
        files = [cluster.user(name, "--weight", "12") for name in ("ada", "bob")]
        ada, bob, cy = (tidegraph.Client(x, progress=False, side_effects="--effects" in sys.argv) for x in [*files, cluster.user("cy")])

        def running():
            return sorted(x["user"] for x in cluster.status()["running"])

        long = [client.submit(work, 600) for client in (ada, bob)]  # noqa: F841
        until(lambda: running() == ["ada", "bob"], 30, "the slots to fill")
        light = cy.submit(work, 3 if CONTROL else 600)
        served = wait_until(lambda: "cy" in running() or light.done(), 60)
        taken = wait_until(lambda: cluster.status()["counters"].get("preemptions"), 5)
        print("the slots are held by", running())
        return not served or taken or running()[:2] != ["ada", "bob"]


main(scenario)
